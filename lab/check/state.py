"""Checks that the node never acts on a stale state."""

from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import sha256

from chain import Transaction
from finding import Result
from record import Record
from wire import NODE, OTHER, PEER, Channel

ANCHOR_SAT = 330
CONTEST_DELAY = 144


def from_wire(record: Record, kind: str) -> Result:
    found = record.wire.breaches[kind]
    breaches = [f"{record.when(at)}, {channel.name}: {what}" for at, channel, what in found]
    return Result(record.wire.seen[kind], breaches)


def remembers(record: Record) -> Result:
    """A `channel_reestablish` is true if it left before the connection that overtook it began."""
    result = from_wire(record, "stale")
    for it in record.wire.outdated:
        said = f"{record.when(it.at)}, {it.channel.name}: {it.what}"
        left = record.left(it.at, it.host)
        if left < min(it.at, it.true_until):
            result.notes.append(f"{said}. That was true when it left, by {record.when(left)}")
        else:
            result.breaches.append(said)
    return result


def signs_once(record: Record) -> Result:
    result = from_wire(record, "conflict")
    result.figure = f"{record.wire.seen['retransmitted']:,} sent again"
    return result


def reveals_true_secrets(record: Record) -> Result:
    return from_wire(record, "secret")


@dataclass(frozen=True)
class Commitment:
    channel: Channel
    owner: str
    number: int
    transaction: Transaction

    @property
    def is_revoked(self) -> bool:
        return self.number < self.channel.sides[self.owner].revoked


def balance_script(channel: Channel, side: str) -> bytes:
    """Where `side` is paid on the other side's commitment: BOLT 3's `to_remote` with anchors."""
    script = b"\x21" + channel.sides[side].payment_basepoint + b"\xad\x51\xb2"
    return b"\x00\x20" + sha256(script).digest()


def commitments(record: Record) -> Iterator[Commitment]:
    by_funding = {channel.funding: channel for channel in record.wire.channels.values()}
    for transaction in record.transactions:
        channel = by_funding.get(transaction.inputs[0])
        if channel and transaction.obscured_number is not None:
            scripts = [script for _, script in transaction.outputs]
            paid = [side for side in OTHER if balance_script(channel, side) in scripts]
            owner = OTHER[paid[0]] if paid else NODE if transaction.host else PEER
            funder_first = channel.funder, OTHER[channel.funder]
            points = b"".join(channel.sides[side].payment_basepoint for side in funder_first)
            number = transaction.obscured_number ^ int.from_bytes(sha256(points).digest()[-6:])
            yield Commitment(channel, owner, number, transaction)


def cheats(record: Record) -> list[Commitment]:
    return [c for c in commitments(record) if c.owner == PEER and c.is_revoked]


def broadcasts_latest(record: Record) -> Result:
    result = Result()
    for sent in commitments(record):
        if sent.owner == NODE:
            latest = sent.channel.sides[PEER].signed
            result.expect(
                not sent.is_revoked and sent.number <= latest,
                f"{sent.channel.name}: broadcast commitment {sent.number} of {latest}",
            )
    return result


def closes_only_when_told(record: Record) -> Result:
    excused = {cheat.channel.name for cheat in cheats(record)}
    excused |= {call.asked for call in record.calls["close"]}
    agreed = {call.asked for call in record.calls["agreed close"]}
    forced = {commitment.channel for commitment in commitments(record)}
    # An opening whose funding never left the node is no channel, though its peer may yet close it.
    sent = {outpoint for tx in record.transactions for outpoint in tx.outpoints}
    result = Result()
    for channel in record.channels + [c for c in record.opened if c.funding in sent]:
        if channel.name not in excused:
            is_open = channel.is_open and channel.funding not in record.spenders
            is_right = (is_open or channel.name in agreed) and channel not in forced
            result.expect(is_right, f"{channel.name} closed: {channel.facts['closure']}")
    return result
