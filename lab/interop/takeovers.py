"""Payments through random takeovers."""

import random
import signal
import statistics
import time
from collections import Counter, defaultdict

from cluster import Cluster
from load import Load
from machines import Machine, expect, send, until
from network import Network, together
from peer import Peer

FAULTS = ("handover", "crash", "host loss", "freeze")


def strike(picket: Cluster, host: Machine, fault: str) -> float:
    """Returns when the fault began, once another host is active."""
    start, frozen = time.monotonic(), []
    if fault == "handover":
        picket.ask("handover")
    elif fault == "crash":
        send(picket.instance(host), signal.SIGKILL)
    elif fault == "freeze":
        send(frozen := picket.instance(host), signal.SIGSTOP)
    else:
        host.lose_power()
    until("a successor", lambda: picket.active() is not host)
    send(frozen, signal.SIGCONT)
    return start


def connection(peer: Peer) -> set[tuple[str, str]]:
    return peer.machine.connections("peer")


def take_over(network: Network[Cluster], count: int, seed: int) -> list[str]:
    """Fails on a closed channel, a lost payment or a wrong balance. Returns what it measured."""
    picket, peers = network.hub, network.peers
    channels = [peer.channels()[0] for peer in peers]

    def our_balances() -> list[int]:
        until("our HTLCs to end", lambda: not any(row["htlcs"] for row in picket.ask("channels")))
        rows = {row["channel"]: row for row in picket.ask("channels")}
        return [rows[channel.short_id]["local_sat"] for channel in channels]

    before = our_balances()
    load = Load(peers, lanes=2, pause_s=0.4)
    waits: dict[tuple[str, str], list[float]] = defaultdict(list)
    kept: Counter[tuple[str, str]] = Counter()
    draws = random.Random(seed)

    def once(fault: str) -> str:
        time.sleep(draws.uniform(0.2, 1))
        old = [connection(peer) for peer in peers]
        host = picket.active()
        start = strike(picket, host, fault)
        # Payments that began just after the fault may still have met the old instance.
        since = start + 0.25
        until(f"payments after a {fault}", lambda: len(load.served(since)) == len(peers), 240)
        served, said = load.served(since), []
        for peer, was in zip(peers, old, strict=True):
            is_kept = bool(was & connection(peer))
            kept[fault, peer.name] += is_kept
            waits[fault, peer.name].append(served[peer.name] - start)
            said.append(f"{peer.name} {served[peer.name] - start:.1f} s{' kept' * is_kept}")
        # Back any sooner, it would reset the connections that it left behind.
        if fault == "host loss":
            host.plug_in()
            picket.boot(host)
        picket.wait_until_whole()
        return ", ".join(said)

    try:
        for number in range(count):
            fault = draws.choice(FAULTS)
            print(f"  {number + 1} {fault}: {once(fault)}", flush=True)
            closed = [c.short_id for c in channels if not network.chain.is_unspent(c.point)]
            expect(not closed, f"{closed} closed after a {fault}")
    finally:
        load.stop()
    gains = load.audit()
    losses = [then - now for then, now in zip(before, our_balances(), strict=True)]
    expect(losses == gains, f"the peers gained {gains}, and our sides lost {losses}")
    together(lambda p: until(f"{p.name}'s channel", lambda: p.channels()[0].is_active), peers)
    expect(any(kept.values()) == picket.resumes, f"{kept.total()} connections were kept")
    slips = picket.logged("disconnecting a peer")
    expect(not slips, f"we hung up {len(slips)} times: {slips[:3]}")
    failed = Counter(p.payer.name for p in load.payments if not p.is_paid)
    return [f"{count} takeovers, {len(load.payments)} payments, failed: {dict(failed)}"] + [
        f"{fault}, {name}: {kept[fault, name]} of {len(times)} connections kept, paid again after "
        f"{statistics.median(times):.1f} s, at worst {max(times):.1f} s"
        for (fault, name), times in sorted(waits.items())
    ]
