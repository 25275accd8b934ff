"""Takeovers in mid-exchange, of which no peer may notice more than a pause."""

import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from accounts import Accounts
from cluster import Cluster
from load import Load
from machines import Machine, expect, run, send, until
from network import Network
from takeovers import bring_entry, connection, describe_waits, strike
from wire import Wire

FAULTS = ("handover", "crash", "crashes in a row", "freeze", "host pause", "host loss")
LANES = 3
MOST_WAIT_S = 10
# Not every peer's TCP is a default Linux's.
QUIRKS = (
    ("sysctl", "net.ipv4.tcp_timestamps=0"),
    ("sysctl", "net.ipv4.tcp_sack=0"),
    ("sysctl", "net.ipv4.tcp_window_scaling=0"),
    ("sysctl", "net.ipv4.tcp_rmem=8192 8192 8192"),
    ("sysctl", "net.ipv4.tcp_ecn=1"),
    ("ip", "link", "set", "eth0", "mtu", "576"),
)


def give_quirk(seed: int, machine: Machine) -> None:
    quirk = QUIRKS[(seed + machine.number) % len(QUIRKS)]
    print(f"  {machine.name} runs", *quirk)
    run(*machine.inside(*quirk))


class Streams:
    def __init__(
        self, network: Network[Cluster], wire: Wire, count: int, seed: int, out: Path
    ) -> None:
        self.network, self.picket, self.peers = network, network.hub, network.peers
        self.wire, self.count, self.out = wire, count, out
        self.draws = random.Random(seed)
        self.coming: list[str] = []
        self.spans: list[tuple[str, float, float]] = []
        self.sockets = {peer: connection(peer) for peer in self.peers}

    def aim(self) -> tuple[str, Machine]:
        """The next fault, and the active's host. Each round has every kind."""
        router = self.picket.router
        if not self.coming:
            self.coming = [*FAULTS, *["host and entry loss"] * bool(router)]
            self.draws.shuffle(self.coming)
        fault = self.coming.pop()
        if router and fault == "host and entry loss":
            bring_entry(self.picket, router)
        return fault, self.picket.active()

    def strike(self, host: Machine, fault: str) -> float:
        if fault != "crashes in a row":
            return strike(self.picket, host, fault)
        start, pids = time.monotonic(), {it: self.picket.instance(it) for it in self.picket.hosts}
        with ExitStack() as stack:
            logs = {it: stack.enter_context((it.folder / "node.log").open()) for it in pids}
            for log in logs.values():
                log.seek(0, os.SEEK_END)
            send(pids[host], signal.SIGKILL)
            while not (heirs := [it for it, log in logs.items() if "took over" in log.read()]):
                expect(time.monotonic() < start + MOST_WAIT_S, "no host took over")
                time.sleep(0.001)
        # From before its first commit until its sessions are busy again.
        time.sleep(self.draws.uniform(0, 0.6) ** 3)
        send(pids[heirs[0]], signal.SIGKILL)
        until("a third epoch", lambda: self.picket.active() is not heirs[0])
        return start

    def recover(self, load: Load, what: str, start: float, may_end: bool = False) -> list[str]:
        """Waits until every peer is served again, mends the cluster, and says who reconnected."""
        since = time.monotonic()
        until("payments", lambda: len(load.served(since)) == len(self.peers), 240)
        self.spans.append((what, start, end := max(load.served(since).values())))
        self.picket.mend()
        before, self.sockets = self.sockets, {peer: connection(peer) for peer in self.peers}
        ended = [peer.name for peer in self.peers if self.sockets[peer] != before[peer]]
        print(f"  {len(self.spans)} {time.strftime('%T')} {what}: {end - start:.1f} s", *ended)
        expect(may_end or not ended, f"{ended} reconnected")
        return ended

    @contextmanager
    def paying(self, name: str, may_end: bool = False) -> Iterator[Load]:
        """The books must agree. A payer may fail its own payment only where its connection ends."""
        before, refused_before = Accounts(self.picket, self.peers), self.picket.refusals()
        load = Load(self.peers, LANES, pause_s=0.05)
        try:
            yield load
        finally:
            load.stop()
            load.record(self.out / f"{name}-payments.txt")
        before.expect_gains(load.audit())
        self.wire.expect_one_content()
        refused = [row for row in self.picket.refusals() if row not in refused_before]
        expect(not refused, f"we failed {len(refused)} forwards: {refused[:3]}")
        expect(may_end or all(p.is_paid for p in load.payments), load.summary())

    def busy(self) -> str:
        self.spans.clear()
        with self.paying("takeovers") as load:
            for _ in range(self.count):
                fault, host = self.aim()
                time.sleep(self.draws.random())
                self.recover(load, fault, self.strike(host, fault))
        expect(all(p.end - p.start < MOST_WAIT_S for p in load.payments), load.summary())
        return "\n  ".join([load.summary(), *describe_waits(load, self.spans)])
