"""The same peers, load and faults for any hub."""

import os
import signal
import time
from pathlib import Path

from hub import Hub
from load import Load
from machines import Failure, send, until
from network import Network

FREEZE_S = 20
RATE_S = 20


def cpu_s(hub: Hub) -> float:
    """Of the node and its store, on all three hosts."""
    pids = [pid for host in hub.hosts for name in host.programs for pid in host.family(name)]
    rows = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def rate(network: Network[Hub]) -> str:
    load = Load(network.peers, lanes=16, pause_s=0)
    start, used = time.monotonic(), cpu_s(network.hub)
    time.sleep(RATE_S)
    load.stop()
    took, used = time.monotonic() - start, cpu_s(network.hub) - used
    load.audit()
    paid = sum(bool(payment.is_paid) for payment in load.payments)
    return (
        f"{paid / took:.1f} payments a second, {len(load.payments) - paid} failed, "
        f"{1000 * used / paid:.1f} ms of the hub's CPU for each, load {os.getloadavg()[0]:.0f}"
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
        load.stop()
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
