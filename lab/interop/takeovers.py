"""Payments through random takeovers."""

import random
import signal
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Iterator

from accounts import Accounts
from cluster import SERVICES, Cluster
from load import FEE_SAT, Load
from machines import Machine, expect, run, send, until
from network import Network, together
from peer import Peer
from zones import Router

FAULTS = ("handover", "crash", "host loss", "freeze")
# Without the last, few losses would meet the address: it moves only when its own host is lost.
ZONE_FAULTS = (*FAULTS, "host pause", "host and entry loss")
PAUSE_S = 2


def faults(picket: Cluster, draws: random.Random) -> Iterator[str]:
    """In zones each round has every kind, so that a short run leaves none out."""
    while True:
        if picket.router:
            yield from draws.sample(ZONE_FAULTS, len(ZONE_FAULTS))
        else:
            yield draws.choice(FAULTS)


def strike(picket: Cluster, host: Machine, fault: str) -> float:
    """Returns when the fault began, once another host is active."""
    start, frozen = time.monotonic(), []
    if fault == "handover":
        picket.ask("handover")
    elif fault == "crash":
        send(picket.instance(host), signal.SIGKILL)
    elif fault == "freeze":
        send(frozen := picket.instance(host), signal.SIGSTOP)
    elif fault == "host pause":
        send(frozen := [pid for it in SERVICES for pid in host.family(it)], signal.SIGSTOP)
        time.sleep(PAUSE_S)
        send(frozen, signal.SIGCONT)
    else:
        host.lose_power()
    until("a successor", lambda: picket.active() is not host)
    send(frozen, signal.SIGCONT)
    return start


def bring_entry(picket: Cluster, router: Router) -> None:
    def is_at_active() -> bool:
        host = picket.active()
        run(
            picket.program,
            "entry",
            "move",
            str(host.number),
            "--config",
            host.folder / "picket.toml",
        )
        return router.entry() is host

    until("the address at the active's host", is_at_active)
    # The move's own waits must not count as the fault's.
    time.sleep(1)


def describe_waits(load: Load, spans: list[tuple[str, float, float]]) -> list[str]:
    waits: dict[str, list[float]] = defaultdict(list)
    for fault, start, end in spans:
        waits[fault] += load.added_waits(start, end).values()
    return [
        f"{fault}: a payer's longest added wait was {statistics.median(times):.1f} s, "
        f"at worst {max(times):.1f} s, of {len(times)}"
        for fault, times in sorted(waits.items())
    ]


def connection(peer: Peer) -> set[str]:
    return peer.machine.connections("peer")


def take_over(
    network: Network[Cluster], count: int, seed: int, fee_sat: int = FEE_SAT
) -> list[str]:
    """Fails on a closed channel, a lost or refused payment or a wrong balance. Returns figures."""
    picket, peers = network.hub, network.peers
    channels = [channel for peer in peers for channel in peer.channels()]

    before, refused_before = Accounts(picket, peers), picket.refusals()
    load = Load(peers, lanes=2, pause_s=0.4)
    waits: dict[tuple[str, str], list[float]] = defaultdict(list)
    kept: Counter[tuple[str, str]] = Counter()
    spans: list[tuple[str, float, float]] = []
    draws = random.Random(seed)

    def once(fault: str) -> str:
        if picket.router and fault == "host and entry loss":
            bring_entry(picket, picket.router)
        time.sleep(draws.uniform(0.2, 1))
        old = [connection(peer) for peer in peers]
        host = picket.active()
        is_entry = picket.router is not None and picket.router.entry() is host
        start = strike(picket, host, fault)
        if is_entry and fault in ("host loss", "host pause"):
            fault = fault.replace("host", "host and entry")
        # Payments that began just after the fault may still have met the old instance.
        since = start + 0.25
        until(f"payments after a {fault}", lambda: len(load.served(since)) == len(peers), 240)
        served, said = load.served(since), []
        spans.append((fault, start, max(served.values())))
        for peer, was in zip(peers, old, strict=True):
            is_kept = bool(was & connection(peer))
            kept[fault, peer.name] += is_kept
            waits[fault, peer.name].append(served[peer.name] - start)
            said.append(f"{peer.name} {served[peer.name] - start:.1f} s{' kept' * is_kept}")
        # Back any sooner, a lost host would reset the connections that it left behind.
        picket.mend()
        return f"{fault}: {', '.join(said)}"

    try:
        for number, fault in zip(range(count), faults(picket, draws), strict=False):
            print(f"  {number + 1} {once(fault)}", flush=True)
            closed = [c.short_id for c in channels if not network.chain.is_unspent(c.point)]
            expect(not closed, f"{closed} closed after a {fault}")
    finally:
        load.stop()
    before.expect_gains(load.audit(fee_sat))
    together(lambda p: until(f"{p.name}'s channel", lambda: p.channels()[0].is_active), peers)
    expect(any(kept.values()) == picket.resumes, f"{kept.total()} connections were kept")
    slips = picket.logged("disconnecting a peer")
    expect(not slips, f"we hung up {len(slips)} times: {slips[:3]}")
    # Without an address that moves, a peer may stay away for longer than a forward waits.
    refused = [row for row in picket.refusals() if row not in refused_before]
    expect(not (refused and picket.resumes), f"we failed {len(refused)} forwards: {refused[:3]}")
    total = f"{count} takeovers, {load.summary()}"
    return [total, *describe_waits(load, spans)] + [
        f"{fault}, {name}: {kept[fault, name]} of {len(times)} connections kept, paid again after "
        f"{statistics.median(times):.1f} s, at worst {max(times):.1f} s"
        for (fault, name), times in sorted(waits.items())
    ]
