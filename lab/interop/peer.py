"""What the flows ask of a Lightning node, whichever program it is."""

import signal
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path

from bitcoind import Bitcoind
from machines import Machine, run, send, until

PORT = 9735


@dataclass
class Channel:
    short_id: str
    point: str
    is_active: bool
    # Our side's, before the commitment's fee.
    balance_sat: int
    htlcs: int


@dataclass
class Hop:
    node: str
    short_id: str
    amount_msat: int
    # Blocks from now.
    expiry: int
    # The last node's secret key, for a payer that takes a route only as an invoice's hint.
    key: str = ""


def position(node: str, route: list[Hop]) -> int:
    return [hop.node for hop in route].index(node) + 1


@dataclass
class Invoice:
    text: str
    hash: str


class Peer(ABC):
    """Each runs with its program's defaults, but for how often it polls and gossips."""

    id: str
    version: str

    def __init__(self, program: Path, machine: Machine, chain: Bitcoind) -> None:
        self.program, self.machine, self.chain = program, machine, chain
        self.name, self.folder = machine.name, machine.folder

    def start(self) -> None:
        self.machine.start("peer", *self.command())
        self.id, self.version = until(f"{self.name} to start", self.identity, 300)

    def stop(self) -> None:
        self.machine.kill("peer")

    def snapshot(self, to: Path) -> Path:
        """Copies its folder, as a power loss would leave it."""
        pids = self.machine.family("peer") if "peer" in self.machine.programs else []
        send(pids, signal.SIGSTOP)
        run("cp", "-a", self.folder, to)
        send(pids, signal.SIGCONT)
        return to

    def htlcs(self) -> int:
        return sum(channel.htlcs for channel in self.channels())

    @abstractmethod
    def command(self) -> list[str | Path]: ...

    @abstractmethod
    def identity(self) -> tuple[str, str] | None:
        """The node's id and its program's version, once it is ready."""

    @abstractmethod
    def height(self) -> int: ...

    @abstractmethod
    def new_address(self) -> str: ...

    @abstractmethod
    def open(self, node: str, address: str, capacity_sat: int, push_sat: int) -> None: ...

    @abstractmethod
    def channels(self) -> list[Channel]:
        """Those that are open, and not closing."""

    @abstractmethod
    def close(self, channel: Channel, force: bool) -> None:
        """Starts the close, and does not wait for it."""

    def splice(self, channel: Channel, sat: int) -> None:
        """Starts to add so much from its wallet, or to take it out."""
        raise NotImplementedError("it does not splice")

    def offer_simple_close(self) -> None:
        """From its next start."""
        raise NotImplementedError("it has no option for that")

    def raise_close(self, channel: Channel, sat_per_vbyte: int) -> None:
        raise NotImplementedError("it raises no close on request")

    @abstractmethod
    def invoice(self, amount_msat: int) -> Invoice:
        """One with no hints, so that the payer needs our gossip."""

    @abstractmethod
    def pay(self, invoice: Invoice) -> bool:
        """Whether it was paid. `Failure` means that the payer does not know."""

    @abstractmethod
    def was_paid(self, invoice: Invoice) -> bool: ...

    @abstractmethod
    def send_along(self, route: list[Hop]) -> str:
        """Sends an HTLC that nobody can settle, and returns the failure that the payer read."""

    def keysend(self, hop: Hop) -> str:
        """Pays a neighbour with no invoice, and returns the failure that the payer read."""
        raise NotImplementedError("it does not say why a keysend failed")

    def pay_in_parts(self, invoice: Invoice, part_msat: int) -> bool:
        raise NotImplementedError("it splits no payment on request")

    def offer(self, amount_msat: int) -> str:
        """A BOLT 12 offer."""
        raise NotImplementedError("it makes no offer")

    def pay_offer(self, offer: str) -> bool:
        raise NotImplementedError("it pays no offer")

    def hold(self, amount_msat: int, preimage: bytes) -> Invoice:
        """An invoice whose HTLC waits for `release`."""
        raise NotImplementedError("it holds no HTLC")

    def release(self, preimage: bytes, settle: bool) -> None:
        raise NotImplementedError("it holds no HTLC")
