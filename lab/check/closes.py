"""Follows the money of closed channels onto the chain, by BOLT 3 and 5."""

import hashlib
from collections import Counter, defaultdict
from dataclasses import dataclass
from enum import Enum
from itertools import chain
from math import inf

from finding import Result
from money import describe
from penalties import must_be_punished
from record import Record
from state import ANCHOR_SAT, CONTEST_DELAY, Commitment, balance_script, commitments
from wire import NODE, OTHER, PEER, Htlc

# A smaller HTLC may be dust, or not worth its claim's fee.
SMALL_SAT = 2000
# Blocks for a claim to be made and to confirm, also across a fault.
PATIENCE = 144


class Fate(Enum):
    PAID = "paid"
    CLAIMED = "claimed on chain"
    RETURNED = "returned"
    TIMED_OUT = "timed out on chain"
    WAITING = "not yet expired"
    UNCLAIMED = "unclaimed"
    FORFEIT = "with a cheat"


@dataclass(frozen=True)
class Ending:
    """Where the money of a payment went, one of whose channels has closed."""

    came: Fate
    went: Fate
    forgone_sat: int | None  # Paid out, and too small to collect.
    is_right: bool
    story: str


def confirmed(record: Record) -> list[Commitment]:
    return [c for c in commitments(record) if c.transaction.height is not None]


def last_height(record: Record) -> int:
    return int(record.calls["last height"][0].answer)


def output_fate(record: Record, outpoint: str, htlc: Htlc) -> Fate | None:
    """What became of an output, unless its spender shows that it was another HTLC's."""
    if (spender := record.spenders.get(outpoint)) is None:
        return Fate.UNCLAIMED if htlc.expiry + PATIENCE < last_height(record) else Fate.WAITING
    *proofs, script = spender.witness_for(outpoint)
    if hashlib.new("ripemd160", htlc.whole_hash).digest() not in script:
        return None
    is_claim = any(hashlib.sha256(proof).digest() == htlc.whole_hash for proof in proofs)
    return Fate.CLAIMED if is_claim else Fate.TIMED_OUT


def fates_on_chain(record: Record) -> dict[Htlc, Fate]:
    """An unspent output shows only its amount, and goes to the last such HTLC to end."""
    closes = {close.channel: close for close in confirmed(record)}
    htlcs = chain(record.wire.incoming.values(), *record.wire.outgoing.values())
    closed = [htlc for htlc in htlcs if htlc.channel in closes]
    forfeit = {channel for channel, close in closes.items() if must_be_punished(record, close)}
    fates = {htlc: Fate.FORFEIT for htlc in closed if htlc.channel in forfeit}
    by_amount = defaultdict(list)
    for htlc in sorted(closed, key=lambda htlc: -(htlc.ended or inf)):
        by_amount[htlc.channel, htlc.msat // 1000].append(htlc)
    for channel, close in closes.items():
        outputs = close.transaction.outpoints
        for outpoint in sorted(outputs, key=lambda outpoint: outpoint not in record.spenders):
            sat, _ = outputs[outpoint]
            for htlc in by_amount[channel, sat] if sat != ANCHOR_SAT else []:
                if htlc not in fates and (found := output_fate(record, outpoint, htlc)):
                    fates[htlc] = found
                    break
    return fates


def fate(htlc: Htlc, on_chain: dict[Htlc, Fate]) -> Fate:
    """Where an HTLC's money went. The chain outweighs whatever was said on the wire."""
    return on_chain.get(htlc, Fate.PAID if htlc.settled else Fate.RETURNED)


def endings(record: Record) -> dict[int, Ending]:
    """By the lab's number for each payment."""
    on_chain, forced = fates_on_chain(record), {close.channel for close in commitments(record)}
    found = {}
    for number, (name, _, to, _) in enumerate(record.end["payments"]):
        incoming, outgoing = record.wire.incoming.get(name), record.wire.outgoing.get(name, [])
        destination = outgoing[0].channel if outgoing else record.channels[to]
        if incoming is None or (incoming.channel.is_open and destination.is_open):
            continue
        came = fate(incoming, on_chain)
        went = fate(outgoing[0], on_chain) if outgoing else Fate.RETURNED
        # A close by agreement leaves no HTLC to the chain, so none is too small for it.
        ends_on_wire = all(
            channel.is_open or (channel.is_shut_down and channel not in forced)
            for channel in (incoming.channel, destination)
        )
        is_small = incoming.msat < SMALL_SAT * 1000 and not ends_on_wire
        is_owed = went is Fate.CLAIMED or (went is Fate.PAID and not is_small)
        is_collected = came in (Fate.PAID, Fate.CLAIMED, Fate.FORFEIT)
        is_forgone = is_small and went in (Fate.PAID, Fate.CLAIMED) and not is_collected
        if incoming.channel.is_open:
            is_expiring = went is Fate.TIMED_OUT and (
                last_height(record) <= outgoing[0].expiry + PATIENCE
            )
            may_wait = went is Fate.WAITING or is_expiring
            is_right = incoming.settled if is_owed else incoming.settled is not None or may_wait
        else:
            is_right = is_small or not is_owed or is_collected
        ends = f"settled is {incoming.settled} and {came.value} in, but {went.value} out"
        is_pending = destination.is_open and bool(outgoing) and outgoing[0].settled is None
        is_left = is_pending or (went is Fate.UNCLAIMED and not is_small)
        found[number] = Ending(
            came,
            went,
            incoming.msat // 1000 if is_forgone else None,
            bool(is_right) and not is_left,
            f"{describe(record, incoming)}: {ends}",
        )
    return found


def payments_end(record: Record) -> Result:
    """The node collects whatever it paid out, and leaves no payer waiting without need."""
    result, ended = Result(), endings(record).values()
    for ending in ended:
        result.expect(ending.is_right, ending.story)
    seen = Counter(fate for ending in ended for fate in (ending.came, ending.went))
    forgone = [ending.forgone_sat for ending in ended if ending.forgone_sat is not None]
    shown = (Fate.CLAIMED, Fate.TIMED_OUT, Fate.WAITING)
    result.figure = ", ".join(f"{seen[kind]} {kind.value}" for kind in shown)
    result.figure += f", {len(forgone)} too small to claim ({sum(forgone):,} sat)"
    return result


def node_balance(close: Commitment) -> str | None:
    """On the node's own commitment, that is the largest output that is not the peer's."""
    outputs, theirs = close.transaction.outpoints, balance_script(close.channel, OTHER[close.owner])
    if close.owner == PEER:
        return next((outpoint for outpoint, (_, to) in outputs.items() if to == theirs), None)
    return max((sat, outpoint) for outpoint, (sat, to) in outputs.items() if to != theirs)[1]


def balance_is_swept(record: Record) -> Result:
    result = Result()
    for close in confirmed(record):
        sent, delay = close.transaction, CONTEST_DELAY if close.owner == NODE else 0
        is_due = (sent.height or 0) + delay + PATIENCE < last_height(record)
        if outpoint := node_balance(close):
            sweep = record.spenders.get(outpoint)
            is_swept = sweep is not None and sweep.txid in record.by_node
            if is_swept or is_due:
                result.expect(is_swept, f"{close.channel.name}, closed at {record.when(sent.at)}")
    return result


def agreed_closes_pay(record: Record) -> Result:
    """It ends on chain with no HTLC, and pays the node what the wire adds up to, fee-free.

    Until then it may wait for an HTLC whose other channel closed.
    """
    confirmed_calls = {call.asked for call in record.answered("agreed close")}
    result = Result()
    for channel in record.channels:
        close = record.spenders.get(channel.funding)
        if close and close.obscured_number is None:
            paid, owed = [sat for sat, _ in close.outputs], channel.node_msat // 1000
            failure = f"{channel.name} paid {paid} for {owed}, with {len(channel.pending)} HTLCs"
            result.expect(owed in paid and not channel.pending, failure)
        elif channel.name in confirmed_calls:
            others = (
                htlc.channel
                for name in {pending.hash for pending in channel.pending}
                for htlc in (record.wire.incoming[name], *record.wire.outgoing.get(name, []))
            )
            may_wait = any(other.funding in record.spenders for other in others)
            result.expect(may_wait, f"{channel.name} did not close by agreement")
    return result
