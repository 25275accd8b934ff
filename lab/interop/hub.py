"""One node run by three hosts, whichever program it is."""

from abc import ABC, abstractmethod

from machines import Machine
from peer import Peer


class Hub(ABC):
    """It charges 1 sat a forward, so every balance stays a whole number of satoshis."""

    id: str
    version: str
    hosts: list[Machine]

    @abstractmethod
    def boot(self, host: Machine) -> None: ...

    @abstractmethod
    def active(self) -> Machine:
        """Waits until there is one."""

    @abstractmethod
    def instance(self, host: Machine) -> list[int]:
        """The processes that a crash or a freeze strikes."""

    @abstractmethod
    def wait_until_whole(self) -> None: ...

    @abstractmethod
    def address(self) -> str:
        """Where a peer finds the node now."""

    @abstractmethod
    def new_address(self) -> str: ...

    @abstractmethod
    def is_funded(self) -> bool: ...

    @abstractmethod
    def open(self, peer: Peer, capacity_sat: int, push_sat: int) -> None: ...

    @abstractmethod
    def has_channel(self, short_id: str) -> bool: ...

    @abstractmethod
    def knows(self, peer: Peer) -> bool:
        """Whether it has the peer's announcement, and so could dial it."""
