"""The life of a channel with one program. `a` dials us and funds, and we do so for `b`."""

import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import failures
import mempool
import own
from cluster import Cluster
from machines import FLOATING, Failure, expect, until
from network import Network, wait_for_routes
from peer import Channel, Peer

HTLC_SAT = 60_000
# What a close may cost us in fees: less than one HTLC, so that the loss of one shows.
FEES_SAT = 30_000
MASS = 5


@dataclass
class Held:
    payee: Peer
    preimage: bytes
    is_paid: Future[bool]


class Flows:
    """Each flow returns a remark for the table, or raises."""

    def __init__(self, network: Network[Cluster], pair: list[Peer] | None = None) -> None:
        self.network, self.picket, self.chain = network, network.hub, network.chain
        self.peers = pair or network.peers
        self.a, self.b = self.peers
        self.payers = ThreadPoolExecutor(16)

    def all(self) -> dict[str, Callable[[], str]]:
        return {
            "opening both ways, and routes from our gossip": self.opening,
            "our failures decoded": self.failures,
            "our own invoices and payments": self.own_payments,
            "its close by agreement": lambda: self.agreed_close(by_us=False),
            "our close by agreement": lambda: self.agreed_close(by_us=True),
            "its forced close": lambda: self.forced_close(self.a, by_us=False),
            "our forced close": lambda: self.forced_close(self.b, by_us=True),
            "its revoked commitment punished": self.penalty,
            "a fee spike": self.spike,
            "a mass close into a full mempool": self.mass_close,
        }

    def ready(self) -> list[Channel]:
        """Gives each a channel if it has none."""
        if lacking := [peer for peer in self.peers if not peer.channels()]:
            self.network.open(lacking)
        wait_for_routes(self.peers)
        return [peer.channels()[0] for peer in self.peers]

    def opening(self) -> str:
        self.ready()
        return ""

    def own_payments(self) -> str:
        self.ready()
        return own.pay_and_be_paid(self.network)

    def failures(self) -> str:
        channel, before = self.ready()[1], self.wealth()
        for htlc in self.hold([(self.a, self.b)]):
            htlc.payee.release(htlc.preimage, False)
            expect(not htlc.is_paid.result(), "a failure from the payee was not passed on")
        close = partial(self.close, self.b, channel, by_us=True, force=True)
        cases = failures.provoke(self.picket, self.a, self.b, close)
        self.settle_on_chain([channel], "force_close", before - FEES_SAT)
        return f"{cases} cases"

    def hold(self, ways: list[tuple[Peer, Peer]]) -> list[Held]:
        """Returns none if the program cannot hold an HTLC."""
        held: list[Held] = []
        # A payment that has just ended can still show its HTLC, which would pass for the first.
        until("the HTLCs to end", lambda: not any(peer.htlcs() for peer in self.peers))
        for payer, payee in ways:
            preimage = os.urandom(32)
            try:
                invoice = payee.hold(HTLC_SAT * 1000, preimage)
            except NotImplementedError:
                return []
            before = payer.htlcs()
            held.append(Held(payee, preimage, self.payers.submit(payer.pay, invoice)))
            until("the HTLC", partial(self.has_one_more, payer, before))
        # No program says when both of its commitments have the last one.
        time.sleep(3)
        return held

    def has_one_more(self, payer: Peer, before: int) -> bool:
        """Only a payer with several channels sends several parts, and both ends have them all."""
        added = {peer.htlcs() - before for peer in self.peers}
        return added == {1} or (len(added) == 1 and min(added) > 1 and len(payer.channels()) > 1)

    def close(self, peer: Peer, channel: Channel, by_us: bool, force: bool) -> None:
        if by_us:
            self.picket.ask("close", channel.short_id, *["--force"] * force)
        else:
            peer.close(channel, force)

    def wealth(self) -> int:
        wallet = self.picket.ask("wallet")[0]
        return int(wallet["confirmed_sat"] + wallet["unconfirmed_sat"] + wallet["in_channels_sat"])

    def mine_until(self, what: str, holds: Callable[[], object], step: int, most: int) -> None:
        for _ in range(0, most, step):
            if holds():
                return
            self.network.mine(step)
            time.sleep(0.5)
        expect(holds(), f"mined {most} blocks and waited for {what}")

    def settle_on_chain(self, channels: list[Channel], kind: str, least_sat: int) -> None:
        def kinds() -> list[str]:
            rows = self.picket.ask("channels", "--closed")
            return [r["kind"] for r in rows if r["channel"] in {c.short_id for c in channels}]

        self.mine_until("our sweeps", lambda: len(kinds()) == len(channels), 25, 1500)
        expect(all(ours.endswith(kind) for ours in kinds()), f"we took them for {kinds()}")
        expect(self.wealth() >= least_sat, f"we hold {self.wealth()} sat, not {least_sat}")

    def wait_for_spends(self, channels: list[Channel]) -> None:
        until("the close", lambda: not any(self.chain.is_unspent(c.point) for c in channels))

    def agreed_close(self, by_us: bool) -> str:
        channels, before = self.ready(), self.wealth()
        held = self.hold([(self.a, self.b), (self.b, self.a)])
        for peer, channel in zip(self.peers, channels, strict=True):
            self.close(peer, channel, by_us, force=False)
        time.sleep(3)
        # As payer, LND loses track of a failure that empties a closing channel. So it goes first.
        for htlc, settle in zip(held, (False, True), strict=False):
            htlc.payee.release(htlc.preimage, settle)
            expect(htlc.is_paid.result() == settle, "a payment ended the wrong way")
        self.wait_for_spends(channels)
        self.settle_on_chain(channels, "cooperative_close", before - FEES_SAT)
        return f"{len(held)} HTLCs"

    def forced_close(self, peer: Peer, by_us: bool) -> str:
        """In each direction one HTLC is claimed on chain, and one times out."""
        channels, before = self.ready(), self.wealth()
        closing, other = channels if peer is self.a else channels[::-1]
        held = self.hold([(self.a, self.b), (self.b, self.a)] * 2)
        self.close(peer, closing, by_us, force=True)
        self.wait_for_spends([closing])
        self.network.mine(1)
        time.sleep(3)
        outcomes = [number < 2 for number in range(len(held))]
        for htlc, settle in zip(held, outcomes, strict=True):
            htlc.payee.release(htlc.preimage, settle)
        self.mine_until("the claims", lambda: all(h.is_paid.done() for h in held[:2]), 1, 100)
        self.mine_until("the timeouts", lambda: all(h.is_paid.done() for h in held), 8, 1200)
        expect([h.is_paid.result() for h in held] == outcomes, "a payment ended the wrong way")
        kind = "force_close" if by_us else "remote_force_close"
        self.settle_on_chain([closing], kind, before - FEES_SAT)
        expect(self.chain.is_unspent(other.point), "the other channel closed too")
        return f"{len(held)} HTLCs"

    def penalty(self) -> str:
        """`a` is started from an old copy of its folder, out of our reach, and closes by force."""
        self.ready()
        revoked = self.keep_old_state()
        try:
            return self.cheat(revoked)
        finally:
            self.replace_cheat()

    def keep_old_state(self) -> list[Channel]:
        """Returns the channels that have HTLCs in the copy."""
        held = self.hold([(self.a, self.b), (self.b, self.a)])
        channels = [channel for channel in self.a.channels() if channel.htlcs or not held]
        self.a.snapshot(self.a.folder.with_suffix(".old"))
        for htlc in held:
            htlc.payee.release(htlc.preimage, True)
            expect(htlc.is_paid.result(), "a payment failed")
        wait_for_routes(self.peers)
        return channels

    def cheat(self, revoked: list[Channel]) -> str:
        expect(bool(revoked), "the old copy has no channel to cheat with")
        a, points = self.a, {channel.point for channel in revoked}
        until("the HTLCs to end", lambda: a.htlcs() == 0)
        due = self.wealth() + sum(it.balance_sat for it in a.channels() if it.point in points)
        a.stop()
        a.machine.ignore(FLOATING)
        a.folder.rename(a.folder.with_suffix(".honest"))
        a.folder.with_suffix(".old").rename(a.folder)
        a.start()
        for channel in revoked:
            # It closes unasked if the copy's HTLCs have expired.
            with suppress(Failure):
                a.close(channel, force=True)
        self.wait_for_spends(revoked)
        self.settle_on_chain(revoked, "breach_close", due - FEES_SAT)
        return f"{sum(channel.htlcs for channel in revoked)} HTLCs"

    def replace_cheat(self) -> None:
        a = self.a
        a.stop()
        shutil.move(a.folder, a.folder.with_suffix(".cheat"))
        a.folder.mkdir()
        a.machine.raise_firewall()
        a.start()
        self.network.mine(1)
        self.chain.pay([a.new_address() for _ in range(2 * MASS)], 0.5)
        self.network.mine(6)

    def spike(self) -> str:
        channels = self.ready()

        def fees() -> list[int]:
            rows = [self.picket.channel(channel.short_id) for channel in channels]
            expect(all(rows), "a channel closed")
            return [r["capacity_sat"] - r["local_sat"] - r["remote_sat"] for r in rows if r]

        until("the HTLCs to end", lambda: all(p.channels()[0].htlcs == 0 for p in self.peers))
        before = fees()
        mempool.raise_estimates(self.chain, 50)
        mempool.fill(self.chain, 20)
        self.network.mine(1)
        until("our update_fee", lambda: fees()[1] > before[1])
        wait_for_routes(self.peers)
        until("the HTLCs to end", lambda: all(p.channels()[0].htlcs == 0 for p in self.peers))
        after = fees()
        return f"its fee {before[0]} to {after[0]} sat, ours {before[1]} to {after[1]}"

    def mass_close(self) -> str:
        channels = self.ready()
        for _ in range(MASS - 1):
            channels += self.network.open(self.peers)
        before = self.wealth()
        mempool.fill(self.chain, 40)
        for channel in channels:
            self.picket.ask("close", channel.short_id, "--force")

        def are_confirmed() -> bool:
            return not any(self.chain.is_unspent(c.point, counting_mempool=False) for c in channels)

        self.mine_until("the commitments", are_confirmed, 1, 30)
        # Told of the close, a peer may get its own commitment in first.
        self.settle_on_chain(channels, "force_close", before - len(channels) * FEES_SAT)
        return f"{len(channels)} channels"
