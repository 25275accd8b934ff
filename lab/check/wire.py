"""Follows every channel and payment through the messages of both sides, by BOLT 2 and 3."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from hashlib import sha256
from math import inf
from typing import Any

NODE, PEER = "node", "peer"
OTHER = {NODE: PEER, PEER: NODE}
OPEN, ACCEPT, FUNDING_CREATED, FUNDING_SIGNED, SHUTDOWN = "32", "33", "34", "35", "38"
ADD, FULFILL, FAIL, SIGNED, REVOKE, MALFORMED, REESTABLISH = (
    "128", "130", "131", "132", "133", "135", "136",
)  # fmt: skip

Update = tuple[str, str, float]


@dataclass(slots=True, eq=False)
class Htlc:
    """An HTLC that its offerer has signed for, and so must keep offering."""

    channel: "Channel"
    hash: str
    msat: int
    offered: float
    whole_hash: bytes
    expiry: int
    link: str = ""  # The connection on which it was first signed for.
    has_path_key: bool = False
    settled: bool | None = None
    malformed: str | None = None  # The code, in hex, if it was failed as malformed.
    ended: float = 0
    irrevocable: float = inf  # When the peer's offer of it, or the peer's answer to it, became so.


@dataclass(slots=True)
class Side:
    """What one side of a channel has ever said, on any connection."""

    payment_basepoint: bytes = b""
    signed: int = 0  # The highest commitment of the other side's that it has signed.
    revoked: int = 0  # How many of its own it has revoked.
    htlcs: dict[str, Htlc] = field(default_factory=dict)


@dataclass(slots=True)
class Connection:
    """When the node's bytes arrived on it."""

    peer: int
    host: str
    first: float
    last: float
    last_promise: float = 0  # Of a new signature or secret.


@dataclass(slots=True)
class Revocation:
    """A peer's latest, and what the node has shown of it."""

    peer_signed: int  # `Side.signed` of the peer, when it first sent this.
    sent: list[tuple[float, str]] = field(default_factory=list)  # When, and to which host.
    is_reported: bool = False  # In a `channel_reestablish` of the node's.


@dataclass(eq=False)
class Channel:
    funder: str
    capacity_msat: int
    node_msat: int
    peer: int
    funding: str = ""
    funding_signed: float | None = None
    is_shut_down: bool = False
    sides: dict[str, Side] = field(default_factory=lambda: {NODE: Side(), PEER: Side()})
    signatures: dict[int, int] = field(default_factory=dict)
    secrets: dict[int, bytes] = field(default_factory=dict)
    # When each new signature and secret arrived, and from which address.
    promises: list[tuple[float, str]] = field(default_factory=list)
    # By connection: the node's `Side.revoked` and `Side.signed` after the last of those on it.
    promised: dict[str, tuple[int, int]] = field(default_factory=dict)
    resumed: list[tuple[float, str]] = field(default_factory=list)  # When, and by which host.
    links: set[str] = field(default_factory=set)  # On which the node opened or reestablished it.
    revocation: Revocation = field(default_factory=lambda: Revocation(0))
    # The HTLCs that the peer has added or ended, by the node's commitment that first had that.
    unacknowledged: list[tuple[int, Htlc]] = field(default_factory=list)
    acknowledged: list[Htlc] = field(default_factory=list)  # By the node's latest signature.
    name: str = ""
    facts: dict[str, Any] = field(default_factory=dict)

    @property
    def is_open(self) -> bool:
        return self.facts["closure"] is None and not self.is_shut_down

    @property
    def pending(self) -> list[Htlc]:
        return [htlc for side in self.sides.values() for htlc in side.htlcs.values()]


@dataclass(frozen=True)
class Outdated:
    """A `channel_reestablish` of the node's that lacked some of what had arrived before it."""

    at: float
    host: str
    channel: Channel
    what: str
    true_until: float  # The node cannot have promised any of that earlier.


@dataclass(slots=True)
class Stream:
    """One side's messages about one channel on one connection."""

    next_signature: int
    next_revocation: int
    unsigned: list[Update] = field(default_factory=list)


class Wire:
    def __init__(self, lines: Iterable[str]) -> None:
        self.channels: dict[str, Channel] = {}
        self.connections: dict[str, Connection] = {}
        self.incoming: dict[str, Htlc] = {}
        self.outgoing: dict[str, list[Htlc]] = defaultdict(list)
        self.repeated: list[Htlc] = []  # Incoming ones, each followed by another of its hash.
        self.preimages: dict[str, float] = {}  # When each that the node had not bought first left.
        self.breaches: dict[str, list[tuple[float, Channel, str]]] = defaultdict(list)
        self.outdated: list[Outdated] = []
        self.seen: Counter[str] = Counter()
        self._called: dict[str, float] = {}  # When the peer first spoke on each connection.
        self._opening: dict[str, Channel] = {}
        self._streams: dict[tuple[str, str, str], Stream] = {}
        for line in lines:
            self._hear(*line.split())

    def _hear(
        self, time: str, link: str, host: str, sender: str, kind: str, name: str, body: str
    ) -> None:
        at, body = float(time), body[1:]
        if sender == NODE:
            if link not in self.connections:
                self.connections[link] = Connection(int(link, 16) >> 32, host, at, at)
            self.connections[link].last = max(at, self.connections[link].last)
        else:
            self._called.setdefault(link, at)
        channel, stream = self.channels.get(name), self._streams.get((link, name, sender))
        if channel is None:
            self._open(int(link, 16) >> 32, sender, kind, name, bytes.fromhex(body))
        elif kind == REESTABLISH:
            self._reestablish(at, link, name, sender, int(body[:16], 16), int(body[16:], 16))
        elif kind == FUNDING_SIGNED:
            channel.funding_signed = at
            channel.links.add(link)
            self._streams |= {(link, name, side): Stream(1, 0) for side in OTHER}
        elif kind == SHUTDOWN:
            channel.is_shut_down = True
        elif kind in (ADD, FULFILL, FAIL, MALFORMED, SIGNED, REVOKE):
            if stream is None:
                self.breaches["stale"].append((at, channel, f"{kind} before reestablishing"))
            elif kind == SIGNED:
                self._sign(at, link, channel, sender, stream, body)
            elif kind == REVOKE and sender == NODE:
                self._reveal(at, link, channel, stream, body)
            elif kind == REVOKE:
                self._revoke(at, host, channel, stream)
            else:
                stream.unsigned.append((kind, body, at))
                if (kind, sender) == (FULFILL, NODE):
                    self._give_preimage(at, bytes.fromhex(body[16:]))

    def _give_preimage(self, at: float, preimage: bytes) -> None:
        """It counts as soon as it leaves, signed or not."""
        if (name := sha256(preimage).hexdigest()[:16]) not in self.outgoing:
            self.preimages.setdefault(name, at)

    def _open(self, peer: int, sender: str, kind: str, name: str, body: bytes) -> None:
        if kind == OPEN:
            capacity, push = int.from_bytes(body[32:40]) * 1000, int.from_bytes(body[40:48])
            channel = Channel(sender, capacity, push if sender == PEER else capacity - push, peer)
            channel.sides[sender].payment_basepoint = body[154:187]
            self._opening[body[24:32].hex()] = channel
        elif kind == ACCEPT:
            self._opening[name].sides[sender].payment_basepoint = body[106:139]
        elif kind == FUNDING_CREATED:
            index = int.from_bytes(body[32:34])
            self._opening[name].funding = f"{body[31::-1].hex()}:{index}"
            self.channels[f"{int.from_bytes(body[24:32]) ^ index:016x}"] = self._opening[name]

    def _reestablish(
        self, at: float, link: str, name: str, sender: str, commitment: int, revocation: int
    ) -> None:
        """Each side's numbers say where the other resumes. Zero asks for a close."""
        if commitment == 0:
            return
        self._streams[link, name, OTHER[sender]] = Stream(commitment, revocation)
        if sender == PEER:
            return
        channel = self.channels[name]
        node = channel.sides[NODE]
        channel.resumed.append((at, self.connections[link].host))
        channel.links.add(link)
        channel.revocation.is_reported |= revocation >= channel.sides[PEER].revoked
        self.seen["stale"] += 1

        def lacks(revoked: int, signed: int) -> bool:
            """Revoking n takes commitment n + 1, and signing n takes the revocation of n - 2."""
            return commitment < revoked + 1 or revocation < signed - 1

        if lacks(node.revoked, node.signed):
            ahead = [other for other, done in channel.promised.items() if lacks(*done)]
            began = (self._called.get(other, -inf) if other != link else -inf for other in ahead)
            said = f"resumes at {commitment} and {revocation}"
            done = f"revoked {node.revoked} and signed {node.signed}"
            host, what = self.connections[link].host, f"{said}, but had {done}"
            self.outdated.append(Outdated(at, host, channel, what, min(began, default=-inf)))

    def _sign(
        self, at: float, link: str, channel: Channel, sender: str, stream: Stream, body: str
    ) -> None:
        number, updates, side = stream.next_signature, stream.unsigned, channel.sides[sender]
        stream.next_signature, stream.unsigned = number + 1, []
        if sender == NODE:
            state = hash((body, *sorted(update[:2] for update in updates)))
            self.seen["conflict"] += 1
            self.seen["retransmitted"] += number in channel.signatures
            if channel.signatures.setdefault(number, state) != state:
                self.breaches["conflict"].append((at, channel, f"two states at height {number}"))
        if number <= side.signed:
            return
        side.signed = number
        htlcs = [htlc for update in updates if (htlc := self._apply(channel, sender, *update))]
        for htlc in htlcs:
            htlc.link = htlc.link or link
        if sender == PEER:
            channel.unacknowledged += [(number, htlc) for htlc in htlcs]
            return
        self._promise(at, link, channel)
        waiting = channel.unacknowledged
        channel.acknowledged = [htlc for first, htlc in waiting if first <= side.revoked]
        del waiting[: len(channel.acknowledged)]

    def _promise(self, at: float, link: str, channel: Channel) -> None:
        channel.promises.append((at, self.connections[link].host))
        channel.promised[link] = (channel.sides[NODE].revoked, channel.sides[NODE].signed)
        self.connections[link].last_promise = at

    def _apply(self, channel: Channel, sender: str, kind: str, body: str, at: float) -> Htlc | None:
        number = body[:16]
        if kind == ADD:
            whole_hash, expiry = bytes.fromhex(body[32:96]), int(body[96:104], 16)
            htlc = Htlc(channel, body[32:48], int(body[16:32], 16), at, whole_hash, expiry)
            htlc.has_path_key = body[104:].startswith("0021")
            channel.sides[sender].htlcs[number] = htlc
            if sender == NODE:
                self.outgoing[htlc.hash].append(htlc)
            else:
                self.repeated += filter(None, [self.incoming.get(htlc.hash)])
                self.incoming[htlc.hash] = htlc
            return htlc
        ended = channel.sides[OTHER[sender]].htlcs.pop(number, None)
        if ended is None:
            self.breaches["stale"].append((at, channel, f"{sender} ends no HTLC: {number}"))
            return None
        ended.settled, ended.ended = kind == FULFILL, at
        ended.malformed = body[80:] if kind == MALFORMED else None
        if ended.settled:
            channel.node_msat += ended.msat if sender == NODE else -ended.msat
        return ended

    def _revoke(self, at: float, host: str, channel: Channel, stream: Stream) -> None:
        stream.next_revocation += 1
        peer = channel.sides[PEER]
        if stream.next_revocation > peer.revoked:
            peer.revoked, channel.revocation = stream.next_revocation, Revocation(peer.signed)
            for htlc in channel.acknowledged:
                htlc.irrevocable = min(at, htlc.irrevocable)
        channel.revocation.sent.append((at, host))

    def _reveal(self, at: float, link: str, channel: Channel, stream: Stream, body: str) -> None:
        number, node, secret = stream.next_revocation, channel.sides[NODE], bytes.fromhex(body)
        stream.next_revocation += 1
        node.revoked = max(node.revoked, number + 1)
        self.seen["secret"] += 1
        if number not in channel.secrets:
            self._promise(at, link, channel)
        known = channel.secrets.setdefault(number, secret)
        if known != secret or not derives_earlier(secret, number, channel.secrets):
            self.breaches["secret"].append((at, channel, f"secret {number} is not of its chain"))


def derives_earlier(secret: bytes, number: int, earlier: dict[int, bytes]) -> bool:
    """BOLT 3: for each trailing one of its number, a secret yields one before it."""
    bit = 0
    while number >> bit & 1:
        flipped = bytearray(secret)
        flipped[bit // 8] ^= 1 << bit % 8
        if sha256(flipped).digest() != earlier.get(number - (1 << bit)):
            return False
        bit += 1
    return True
