"""Each side splices in and out, whichever has funded the channel, under payments and takeovers."""

import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass
from functools import partial

from cln import CoreLightning
from flows import Flows
from ldk import LdkNode
from load import FEE_SAT, Load, balance
from machines import Failure, expect, until
from network import CONFIRMATIONS, is_funder, together, wait_for_routes
from peer import Channel, Peer
from streams import LANES, Streams
from takeovers import connection, strike
from web import Json

AMOUNT_SAT = 400_000
REPLACEMENT_SAT = 5_000
# Each channel is spliced, and its negotiation, its wait and its lock each meet a takeover.
TAKEOVERS_A_ROUND = 3


@dataclass
class Splice:
    peer: Peer
    old: Channel
    # Our row of `picket channels` before it.
    ours: Json
    sat: int
    # Where a payout of ours goes, if not to the wallet.
    to: str | None


def sat(coins: float) -> int:
    return round(coins * 1e8)


def worth(row: Json, peer: Peer) -> int:
    """Our balance before the commitment's fee, which the funder pays and may change."""
    return int(row["local_sat"] if is_funder(peer) else row["capacity_sat"] - row["remote_sat"])


class Splicing:
    def __init__(self, trial: Streams) -> None:
        self.trial, self.network, self.peers = trial, trial.network, trial.peers
        self.picket, self.chain = trial.picket, trial.network.chain
        self.workers = ThreadPoolExecutor()
        allowed = "channels.splice_peers=" + ",".join(peer.id for peer in self.peers)
        until("the settings", lambda: self.picket.ask("settings", "set", allowed))

    def all(self) -> dict[str, Callable[[], str]]:
        kinds = {
            "their splices out": partial(self.round, by_us=False, adds=False),
            "their splices in": partial(self.round, by_us=False, adds=True),
            "our splices out": partial(self.round, by_us=True, adds=False),
            "our splices in": partial(self.round, by_us=True, adds=True),
        }
        times = max(1, self.trial.count // (TAKEOVERS_A_ROUND * len(kinds)))
        return {f"{name}, {n + 1}": flow for n in range(times) for name, flow in kinds.items()}

    def versions(self, splice: Splice) -> list[Json]:
        rows = self.picket.ask("channels", "--splices")
        return [row for row in rows if row["channel"] == splice.old.short_id]

    def order(self, splice: Splice, *options: str | int) -> None:
        """As the manual has it: a call that cannot tell is repeated only if nothing shows of it."""
        known = len(until("the list", lambda: [self.versions(splice)])[0])
        while True:
            try:
                self.picket.ask("splice", splice.old.short_id, *options)
                return
            except Failure as failure:
                is_cut = any(it in str(failure) for it in ("cannot tell", "nothing was spent"))
                # A successor takes a moment to hear from its chain sources.
                expect(is_cut or "try again" in str(failure), str(failure))
                time.sleep(2)
            if len(until("the list", lambda: [self.versions(splice)])[0]) > known:
                return

    def begin(self, load: Load, by_us: bool, adds: bool, splice: Splice) -> None:
        if by_us:
            to = ("--to", splice.to) if splice.to else ()
            self.order(splice, "--in" if adds else "--out", splice.sat, *to, "--fee-rate", 3)
        else:
            # Its command never ends if an update of ours crosses its `stfu`.
            is_cln = isinstance(splice.peer, CoreLightning)
            with load.without(splice.peer) if is_cln else nullcontext():
                splice.peer.splice(splice.old, splice.sat if adds else -splice.sat)
        until("the splice", partial(self.is_in_mempool, splice, 1))

    def is_in_mempool(self, splice: Splice, count: int) -> bool:
        versions = self.versions(splice)
        return len(versions) == count and versions[-1]["txid"] in self.chain.call("getrawmempool")

    def replace(self, load: Load, by_us: bool, adds: bool, splice: Splice) -> None:
        """LDK has no replacements."""
        if not isinstance(splice.peer, CoreLightning) or (adds and not by_us):
            return
        if by_us:
            self.order(splice, "--fee-rate", 9)
        else:
            with load.without(splice.peer):
                splice.peer.replace_splice(splice.old, REPLACEMENT_SAT)
        until("the replacement", partial(self.is_in_mempool, splice, 2))

    def amid_takeover(self, load: Load, work: Callable[[], object], within_s: float) -> None:
        """Core Lightning needs new connections to get over a pause. LDK must keep its own."""
        fault, host = self.trial.aim()
        kept = {it: connection(it) for it in self.peers if isinstance(it, LdkNode)}
        done = self.workers.submit(work)
        time.sleep(self.trial.draws.uniform(0, within_s))
        self.trial.recover(load, fault, self.trial.strike(host, fault), may_end=True)
        until("the work", done.done)
        done.result()
        ended = [peer.name for peer, was in kept.items() if connection(peer) != was]
        expect(not ended, f"{ended} reconnected")

    def bury(self) -> None:
        """LDK closes a channel over an HTLC that meets many blocks at once."""
        for _ in range(CONFIRMATIONS):
            self.network.mine(1)
            time.sleep(1)

    def locked(self, splice: Splice) -> Channel:
        def look() -> list[Channel]:
            new = [it for it in splice.peer.channels() if it.point != splice.old.point]
            return [it for it in new if it.is_active and self.picket.has_channel(it.short_id)]

        return until(f"{splice.peer.name}'s lock", look)[0]

    def owned(self) -> int:
        """The command fails if the books differ from it."""
        parts = until("the books", lambda: self.picket.ask("balance"))[0]
        return int(parts["wallet_msat"] + parts["channels_msat"]) // 1000

    def forwarded(self) -> Counter[str]:
        return Counter(row["from"] for row in self.picket.ask("forwards", "--since", "2000-01-01"))

    def round(self, by_us: bool, adds: bool) -> str:
        picket, splices = self.picket, []
        together(balance, self.peers)
        until("our HTLCs to end", lambda: not any(row["htlcs"] for row in picket.ask("channels")))
        for number, peer in enumerate(self.peers):
            old, leaves = peer.channels()[0], by_us and not adds and number % 2 == 0
            to = self.chain.call("getnewaddress") if leaves else None
            splices.append(Splice(peer, old, picket.channel(old.short_id), AMOUNT_SAT + number, to))
        owned, refused_before, before = self.owned(), picket.refusals(), self.forwarded()
        load = Load(self.peers, LANES, pause_s=0.05)
        try:
            for step in (self.begin, self.replace):
                each = partial(step, load, by_us, adds)
                self.amid_takeover(
                    load, partial(together, each, splices), self.trial.draws.choice((1, 4))
                )
            self.amid_takeover(load, self.bury, 15)
            together(self.locked, splices)
        finally:
            load.stop()

        dues = load.outcomes()
        forwarded = self.forwarded()
        for splice, due in zip(splices, dues, strict=True):
            # A payer that has met a failure may pay in parts, and each has a fee.
            # Earlier forwards go by the new id too.
            parts = forwarded[self.locked(splice).short_id] - before[splice.old.short_id]
            paid = sum(bool(it.is_paid) for it in load.payments if it.payer is splice.peer)
            expect(parts >= paid, f"{splice.peer.name} paid {paid} times, in {parts} forwards")
            owned += FEE_SAT * parts - self.audit(
                splice, due - FEE_SAT * (parts - paid), by_us, adds
            )
        expect(self.owned() == owned, f"we own {self.owned()} sat, not {owned}")
        self.trial.wire.expect_one_content()
        refused = [row for row in picket.refusals() if row not in refused_before]
        expect(not refused, f"we failed {len(refused)} forwards: {refused[:3]}")
        together(self.expect_announced, splices)
        wait_for_routes(self.peers)
        return load.summary()

    def audit(self, splice: Splice, due: int, by_us: bool, adds: bool) -> int:
        """Checks both balances against the chain and the payments. Returns what it has cost us."""
        new, name = self.locked(splice), splice.peer.name
        txid, index = new.point.split(":")
        tx = self.chain.call("getrawtransaction", txid, 2)
        capacity, fee = sat(tx["vout"][int(index)]["value"]), sat(tx["fee"])
        grown, row = capacity - splice.ours["capacity_sat"], self.picket.channel(new.short_id)
        assert row is not None
        expect(row["capacity_sat"] == capacity, f"we show {row} for {capacity} sat")
        ours = (splice.sat if adds else -splice.sat - fee) if by_us else 0
        expect(grown == ours if by_us else (grown > 0) == adds, f"{name}'s grew by {grown} sat")
        gains = (
            worth(row, splice.peer) - worth(splice.ours, splice.peer),
            new.balance_sat - splice.old.balance_sat,
        )
        expected = (ours - due, grown - ours + due)
        expect(gains == expected, f"we and {name} gained {gains}, not {expected}")
        paid = sat(self.chain.call("getreceivedbyaddress", splice.to)) if splice.to else 0
        expect(paid == (splice.sat if splice.to else 0), f"the address got {paid} sat")
        return paid + fee * by_us

    def expect_announced(self, splice: Splice) -> None:
        short_id = self.locked(splice).short_id
        for other in self.peers:
            if isinstance(other, CoreLightning):
                known = partial(other.call, "listchannels", short_channel_id=short_id)
                until(f"{short_id} at {other.name}", partial(has_both_ends, known))


class HeldAcross(Flows):
    """Core Lightning splices with an HTLC held each way. Both nodes restart before the lock."""

    def all(self) -> dict[str, Callable[[], str]]:
        return {
            f"HTLCs held over its splice {way} where {funder} funded": partial(self.splice, it, sat)
            for it, funder in ((self.a, "it"), (self.b, "we"))
            for way, sat in (("out", -AMOUNT_SAT), ("in", AMOUNT_SAT))
        }

    def splice(self, peer: Peer, sat: int) -> str:
        old = self.ready()[self.peers.index(peer)]
        held = self.hold([(self.a, self.b), (self.b, self.a)])
        peer.splice(old, sat)
        self.wait_for_spends([old])
        for htlc in held:
            htlc.payee.release(htlc.preimage, True)
            expect(htlc.is_paid.result(), "an HTLC from before the splice failed")
        wait_for_routes(self.peers)
        strike(self.picket, self.picket.active(), "crash")
        self.picket.wait_until_whole()
        wait_for_routes(self.peers)
        peer.stop()
        peer.start()
        wait_for_routes(self.peers)
        self.network.mine(CONFIRMATIONS)
        new = until("the lock", lambda: [it for it in peer.channels() if it.point != old.point])[0]
        until("the new short id", partial(self.picket.has_channel, new.short_id))
        wait_for_routes(self.peers)
        other = self.b if peer is self.a else self.a
        assert isinstance(other, CoreLightning)
        known = partial(other.call, "listchannels", short_channel_id=new.short_id)
        until("its announcement", partial(has_both_ends, known))
        self.picket.ask("balance")
        return f"{old.short_id} became {new.short_id}"


def has_both_ends(known: Callable[[], Json]) -> bool:
    return len(known()["channels"]) == 2
