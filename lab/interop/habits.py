"""What each program does about an idle connection that is reset, doubled or silent."""

import time
from collections.abc import Callable

from cluster import Cluster
from machines import SUBNET, Failure, run, until
from network import Network, together
from peer import Peer

PATIENCE_S = 300
HOSTS = f"ip saddr {SUBNET}.1-{SUBNET}.3"


def times(peers: list[Peer], has_happened: Callable[[Peer], object]) -> str:
    start = time.monotonic()

    def wait(peer: Peer) -> str:
        try:
            until("it", lambda: has_happened(peer), PATIENCE_S)
        except Failure:
            return f"{peer.name} not in {PATIENCE_S} s"
        return f"{peer.name} {time.monotonic() - start:.1f} s"

    return ", ".join(together(wait, peers))


def drop(peers: list[Peer], packets: str) -> None:
    for peer in peers:
        run(*peer.machine.inside("nft", f"add rule ip f i {packets} drop"))


def is_served(picket: Cluster, peer: Peer) -> bool:
    return any(r["peer"] == peer.id and r["state"] == "active" for r in picket.ask("channels"))


def second_connection(network: Network[Cluster]) -> str:
    """When it takes the successor's connection, while the lost host's still looks open."""
    picket, host = network.hub, network.hub.active()
    host.lose_power()
    until("a successor", lambda: picket.active() is not host)
    said = times(network.peers, lambda peer: is_served(picket, peer))
    picket.mend()
    return said


def reset(network: Network[Cluster]) -> str:
    """When it has called again, if we cannot call it."""
    peers, host = network.peers, network.hub.active()
    old = {peer: peer.machine.connections("peer") for peer in peers}
    drop(peers, f"{HOSTS} tcp flags syn / syn,ack")
    for peer in peers:
        run(*host.inside("ss", "--kill", "--tcp", "dst", peer.machine.address))

    def is_back(peer: Peer) -> bool:
        return bool(peer.machine.connections("peer") - old[peer]) and is_served(network.hub, peer)

    said = times(peers, is_back)
    for peer in peers:
        peer.machine.raise_firewall()
    until("every peer", lambda: all(is_served(network.hub, peer) for peer in peers))
    return said


def silence(network: Network[Cluster]) -> str:
    """When it gives the connection up."""
    drop(network.peers, HOSTS)
    return times(network.peers, lambda peer: not peer.machine.connections("peer"))
