"""The same peers, load and faults for any hub."""

import math
import os
import signal
import time
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from hub import Hub
from lnd import Lnd
from load import Load
from machines import Failure, Machine, expect, send, until
from network import CONFIRMATIONS, Network, together

FREEZE_S = 20
RATE_S = 20
# A payment that is pending for this long after all peers are served again ends the trial.
STUCK_S = 60
# Channels that open at once, and their size. With a hundred, LND's cluster drops its peers.
BATCH = 36
SMALL_SAT = 200_000


@dataclass
class Race:
    lease_s: int
    pairs: int
    channels: int


def add_channels(network: Network[Hub], total: int) -> str:
    """They are private, which spares every program their gossip."""
    funders = [peer for peer in network.peers if isinstance(peer, Lnd)]
    expect(funders or total <= len(network.peers), "more channels need LND as a peer")
    start, count = time.monotonic(), len(network.peers)

    def fund(funder: Lnd, more: int) -> None:
        funder.open_private(network.hub.id, more, SMALL_SAT)

    def active() -> int:
        return sum(
            c.is_active for some in together(lambda p: p.channels(), network.peers) for c in some
        )

    while count < total:
        more = math.ceil(min(BATCH, total - count) / len(funders))
        together(partial(fund, more=more), funders)
        count += more * len(funders)
        network.mine(CONFIRMATIONS)
        until(f"{count} channels", lambda due=count: active() == due, 300)  # type: ignore[misc]
        print(f"{count} channels after {time.monotonic() - start:.0f} s")
    until("the hub to be idle", partial(is_idle, network.hub), 600)
    return f"{count} channels"


def is_idle(hub: Hub) -> bool:
    before = cpu_s(hub.hosts)
    time.sleep(3)
    return cpu_s(hub.hosts) - before < 1.5


def cpu_s(machines: Iterable[Machine]) -> float:
    pids = [pid for m in machines for name in m.programs for pid in m.family(name)]
    rows = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def rate(network: Network[Hub]) -> str:
    """Also says who used the cores, since the peers may be what limits it."""

    def clocks() -> list[float]:
        peers = cpu_s(peer.machine for peer in network.peers)
        return [time.monotonic(), cpu_s(network.hub.hosts), peers, time.process_time()]

    load = Load(network.peers, lanes=16, pause_s=0)
    before = clocks()
    time.sleep(RATE_S)
    load.stop()
    took, hub, peers, script = (now - then for now, then in zip(clocks(), before, strict=True))
    load.audit()
    paid = sum(bool(payment.is_paid) for payment in load.payments)
    return (
        f"{paid / took:.1f} payments a second, {len(load.payments) - paid} failed, "
        f"{1000 * hub / paid:.1f} ms of the hub's CPU for each; cores used: {hub / took:.1f} by "
        f"the hub, {peers / took:.1f} by the peers, {script / took:.1f} by this script"
    )


def outage(network: Network[Hub], fault: str) -> str:
    hub, peers = network.hub, network.peers
    hub.wait_until_whole()
    load = Load(peers, lanes=2, pause_s=0.25)
    time.sleep(3)
    host = hub.active()
    start, pids = time.monotonic(), hub.instance(host)
    try:
        if fault == "host loss":
            host.lose_power()
        else:
            send(pids, signal.SIGKILL if fault == "crash" else signal.SIGSTOP)
        if fault == "freeze":
            time.sleep(FREEZE_S)
            send(pids, signal.SIGCONT)
        until("payments", lambda: len(load.served(start + 0.25)) == len(peers), 400)
    finally:
        load.stop(STUCK_S)
    if fault == "host loss":
        host.plug_in()
        hub.boot(host)
    served = load.served(start + 0.25).values()
    failed = sum(not payment.is_paid for payment in load.payments)
    said = (
        f"first payment after {min(served) - start:.1f} s, every peer after "
        f"{max(served) - start:.1f} s, {failed} of {len(load.payments)} failed, "
        f"load {os.getloadavg()[0]:.0f}"
    )
    try:
        load.audit()
    except Failure as failure:
        raise Failure(f"{said}; {failure}") from failure
    return said
