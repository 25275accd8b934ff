"""A loop of peers: the hub, `near`, `middle`, `far`, and the hub again.

The hub must learn `middle` from gossip. Each check is of the peers' own balances.
"""

import json
import os
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from cluster import Cluster
from machines import Failure, Machine, expect, run, send, until
from network import CONFIRMATIONS, Network
from peer import Channel, Peer

# ldk-node lets a tenth of a channel be in flight, and bos probes with up to 400,000 sat.
CAPACITY_SAT = 10_000_000
AMOUNT_SAT = 500_000
# What ldk-node charges for a forward.
FEE_SAT = 1


class Loop:
    def __init__(self, network: Network[Cluster], middle: Peer, bos: Path, home: Path) -> None:
        self.network, self.picket, self.middle = network, network.hub, middle
        self.near, self.far = network.peers
        self.program, self.home = bos, home

    def all(self) -> dict[str, Callable[[], str]]:
        return {
            "the graph from gossip": self.open,
            "bos rebalance": self.by_bos,
            "a fee limit": self.fee_limit,
            "bos rebalance with an HTLC in flight across a takeover": self.bos_across_takeover,
            "picket rebalance across a takeover": self.picket_across_takeover,
            "picket pay, in parts and once": self.pay,
        }

    def open(self) -> str:
        chain, ends = self.network.chain, (self.near, self.far)
        for peer in ends:
            self.picket.open(peer, CAPACITY_SAT, CAPACITY_SAT // 2)
            peer.open(self.middle.id, self.middle.machine.address, CAPACITY_SAT, CAPACITY_SAT // 2)
        until("the fundings", lambda: len(chain.call("getrawmempool")) == 2 * len(ends))
        self.network.mine(CONFIRMATIONS)
        whole = {"nodes": 4, "channels": 4, "capacity_sat": 4 * CAPACITY_SAT}
        until("the graph", lambda: whole.items() <= self.picket.ask("graph")[0].items())
        self.out, self.back = (
            next(it for it in peer.channels() if self.picket.has_channel(it.short_id))
            for peer in ends
        )
        # A channel's updates may follow its announcement by a while.
        until("a route", lambda: self.rebalance(1_000, "--max-fee-sat", 3 * FEE_SAT))
        return ""

    def rebalance(self, amount_sat: int, *limit: str | int) -> int:
        """Returns the fee in msat."""
        route = ("--from", self.out.short_id, "--to", self.back.short_id)
        return int(self.picket.ask("rebalance", amount_sat, *route, *limit)[0]["fee_msat"])

    def bos(self, host: Machine) -> str:
        credentials = {
            "socket": f"{host.address}:10009",
            "cert_path": str(host.folder / "ca.crt"),
            "macaroon_path": str(host.folder / "admin.token"),
        }
        (self.home / "picket").mkdir(parents=True, exist_ok=True)
        (self.home / "picket/credentials.json").write_text(json.dumps(credentials))
        return run(
            *("env", "-i", f"PATH={os.environ['PATH']}", f"HOME={self.home}"),
            *(f"BOS_DATA_PATH={self.home}", "timeout", "120", self.program, "rebalance"),
            *("--node", "picket", "--out", self.near.id, "--in", self.far.id),
            *("--amount", str(AMOUNT_SAT), "--max-fee-rate", "100", "--no-color"),
        )

    def standby(self) -> Machine:
        active = self.picket.active()
        return next(host for host in self.picket.hosts if host is not active)

    def balances(self) -> list[int]:
        """Of `near` and `far` with the hub, and of `middle` in all, once no HTLC is pending."""

        def look() -> list[int] | None:
            def of(peer: Peer, channel: Channel) -> Channel:
                return next(it for it in peer.channels() if it.point == channel.point)

            ends, middle = (
                [of(self.near, self.out), of(self.far, self.back)],
                self.middle.channels(),
            )
            if any(channel.htlcs for channel in ends + middle):
                return None
            return [*(it.balance_sat for it in ends), sum(it.balance_sat for it in middle)]

        return until("the HTLCs to end", look)

    def moving(self, amount_sat: Callable[[], int], move: Callable[[], object]) -> str:
        """Checks that `move` takes the amount round the loop exactly once."""
        before = self.balances()
        move()
        amount = amount_sat()
        expected = [before[0] + amount + 3 * FEE_SAT, before[1] - amount, before[2] + FEE_SAT]
        until(f"the balances {expected}", lambda: self.balances() == expected, 20)
        return f"{amount} sat moved"

    def last_paid_sat(self) -> int:
        payment = self.picket.ask("payments")[-1]
        expect(payment["fee_msat"] == 3_000 * FEE_SAT, f"the last payment is {payment}")
        return int(payment["amount_msat"]) // 1000

    def by_bos(self) -> str:
        return self.moving(self.last_paid_sat, lambda: self.bos(self.standby()))

    def fee_limit(self) -> str:
        before = self.balances()
        refused(lambda: self.rebalance(AMOUNT_SAT, "--max-fee-sat", 3 * FEE_SAT - 1), "no route")
        expect(self.balances() == before, "a rebalance over its fee limit moved coins")
        return ""

    def across_takeover(self, move: Callable[[], object], loses_host: bool) -> None:
        """`middle` stands still, so the first HTLC is in flight when the active is struck."""
        takeovers = len(self.picket.ask("history"))
        active, middle = self.picket.active(), self.middle.machine.family("peer")
        send(middle, signal.SIGSTOP)
        with ThreadPoolExecutor(1) as pool:
            moved = pool.submit(move)
            until("an HTLC", lambda: moved.done() or any(it.htlcs for it in self.near.channels()))
            if moved.done():
                raise Failure(f"it ended before the takeover: {moved.result()}")
            if loses_host:
                active.lose_power()
            else:
                send(self.picket.instance(active), signal.SIGKILL)
            until("a successor", lambda: len(self.picket.ask("history")) > takeovers)
            send(middle, signal.SIGCONT)
            moved.result()
        if loses_host:
            active.plug_in()
            self.picket.boot(active)
        self.picket.wait_until_whole()

    def bos_across_takeover(self) -> str:
        standby = self.standby()
        move = partial(self.across_takeover, lambda: self.bos(standby), loses_host=True)
        return self.moving(self.last_paid_sat, move)

    def picket_across_takeover(self) -> str:
        rebalance = partial(self.rebalance, AMOUNT_SAT, "--max-fee-ppm", 30)
        move = partial(self.across_takeover, rebalance, loses_host=False)
        return self.moving(lambda: AMOUNT_SAT, move)

    def pay(self) -> str:
        """It is more than either way to `middle` can carry."""
        amount_sat, before = CAPACITY_SAT // 10 + AMOUNT_SAT, self.balances()
        invoice = self.middle.invoice(amount_sat * 1000)
        paid = self.picket.ask("pay", invoice.text)[0]
        expect(paid["fee_msat"] == 2_000 * FEE_SAT, f"it was paid as {paid}")
        refused(lambda: self.picket.ask("pay", invoice.text), "already paid")
        until("the payee's balance", lambda: self.balances()[2] == before[2] + amount_sat, 20)
        return f"{paid['attempts']} attempts"


def refused(call: Callable[[], object], reason: str) -> None:
    try:
        call()
    except Failure as failure:
        expect(reason in str(failure), f"it was refused with: {failure}")
    else:
        raise Failure(f"it was not refused with {reason!r}")
