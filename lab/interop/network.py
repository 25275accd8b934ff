"""A hub, and peers whose only channels are with it."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Generic, TypeVar

from bitcoind import Bitcoind
from hub import Hub
from machines import Machine, until
from peer import Channel, Peer

CAPACITY_SAT = 3_000_000
# Enough for any of the programs to use a channel and announce it.
CONFIRMATIONS = 9

T = TypeVar("T")
U = TypeVar("U")
H_co = TypeVar("H_co", bound=Hub, covariant=True)


def together(work: Callable[[T], U], items: Iterable[T]) -> list[U]:
    with ThreadPoolExecutor(64) as pool:
        return list(pool.map(work, items))


def start_peers(
    kinds: dict[str, tuple[type[Peer], Path]],
    pairs: int,
    chain: Bitcoind,
    out: Path,
    prepare: Callable[[Machine], None] | None = None,
) -> list[Peer]:
    """Of each pair, the first will dial and fund, and the second will be dialled."""
    peers: list[Peer] = []
    for name, (kind, program) in kinds.items():
        for label in (f"{name}{n or ''}-{role}" for n in range(pairs) for role in ("in", "out")):
            machine = Machine(label, 10 + len(peers), out / label)
            machine.raise_firewall()
            if prepare:
                prepare(machine)
            peers.append(kind(program, machine, chain))
    together(Peer.start, peers)
    chain.pay([peer.new_address() for peer in peers for _ in range(12)], 0.5)
    return peers


def is_funder(peer: Peer) -> bool:
    return peer.name.endswith("-in")


def mine(chain: Bitcoind, peers: list[Peer], blocks: int) -> None:
    chain.mine(blocks)
    height = chain.height()
    together(lambda p: until(f"{p.name} at {height}", lambda: p.height() >= height), peers)


def wait_for_routes(peers: list[Peer]) -> None:
    """Ends once each has paid each other."""

    def pay_all(payer: Peer) -> None:
        def pay(payee: Peer) -> None:
            what = f"a payment from {payer.name} to {payee.name}"
            until(what, lambda: payer.pay(payee.invoice(1_000_000)), 200)

        for payee in peers:
            if payee is not payer:
                pay(payee)

    together(pay_all, peers)


class Network(Generic[H_co]):
    def __init__(self, chain: Bitcoind, hub: H_co, peers: list[Peer]) -> None:
        self.chain, self.hub, self.peers = chain, hub, peers
        chain.pay([hub.new_address() for _ in range(30)], 1)
        self.mine(6)
        until("the deposit", hub.is_funded)

    def mine(self, blocks: int) -> None:
        mine(self.chain, self.peers, blocks)

    def open(self, peers: list[Peer]) -> list[Channel]:
        """Gives each of these a new channel, with half of it on each side."""

        def fund(peer: Peer) -> set[str]:
            before = {channel.point for channel in peer.channels()}
            if is_funder(peer):
                peer.open(self.hub.id, self.hub.address(), 2 * CAPACITY_SAT, CAPACITY_SAT)
            else:
                self.hub.open(peer, CAPACITY_SAT, CAPACITY_SAT // 2)
            return before

        def ready(peer: Peer, before: set[str]) -> Channel | None:
            new = [c for c in peer.channels() if c.point not in before and c.is_active]
            return new[0] if new and self.hub.has_channel(new[0].short_id) else None

        def wait(pair: tuple[Peer, set[str]]) -> Channel:
            return until(f"{pair[0].name}'s channel", lambda: ready(*pair))

        known = together(fund, peers)
        until("the fundings", lambda: len(self.chain.call("getrawmempool")) >= len(peers))
        self.mine(CONFIRMATIONS)
        return together(wait, zip(peers, known, strict=True))
