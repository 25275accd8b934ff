"""Follows the money of closed channels onto the chain, by BOLT 3 and 5."""

import hashlib
from collections import Counter
from enum import Enum

from finding import Result
from money import describe
from record import Record
from state import ANCHOR_SAT, CONTEST_DELAY, Commitment, balance_script, commitments
from wire import NODE, PEER, Htlc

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


def confirmed(record: Record) -> list[Commitment]:
    return [c for c in commitments(record) if c.transaction.height is not None]


def last_height(record: Record) -> int:
    return int(record.calls["last height"][0].answer)


def fate(record: Record, htlc: Htlc, close: Commitment | None) -> Fate:
    """Where an HTLC's money went. An output for it outweighs whatever was said on the wire."""
    if close and close.is_revoked:
        return Fate.FORFEIT
    digest = hashlib.new("ripemd160", htlc.whole_hash).digest()
    for index, (sat, _) in enumerate(close.transaction.outputs if close else []):
        if close and sat == htlc.msat // 1000 != ANCHOR_SAT:
            outpoint = f"{close.transaction.txid}:{index}"
            if (spender := record.spenders.get(outpoint)) is None:
                is_due = htlc.expiry + PATIENCE < last_height(record)
                return Fate.UNCLAIMED if is_due else Fate.WAITING
            *proofs, script = spender.witnesses[spender.inputs.index(outpoint)]
            if digest in script:
                is_claim = any(hashlib.sha256(p).digest() == htlc.whole_hash for p in proofs)
                return Fate.CLAIMED if is_claim else Fate.TIMED_OUT
    return Fate.PAID if htlc.settled else Fate.RETURNED


def payments_end(record: Record) -> Result:
    """The node collects whatever it paid out, and leaves no payer waiting without need."""
    closes = {close.channel: close for close in confirmed(record)}
    result, seen, forgone = Result(), Counter[Fate](), []
    for name, _, to, _ in record.end["payments"]:
        incoming, outgoing = record.wire.incoming.get(name), record.wire.outgoing.get(name, [])
        destination = outgoing[0].channel if outgoing else record.channels[to]
        if incoming is None or (incoming.channel.is_open and destination.is_open):
            continue
        came = fate(record, incoming, closes.get(incoming.channel))
        went = fate(record, outgoing[0], closes.get(destination)) if outgoing else Fate.RETURNED
        seen.update([came, went])
        is_small = incoming.msat < SMALL_SAT * 1000
        is_owed = went is Fate.CLAIMED or (went is Fate.PAID and not is_small)
        is_collected = came in (Fate.PAID, Fate.CLAIMED, Fate.FORFEIT)
        if is_small and went in (Fate.PAID, Fate.CLAIMED) and not is_collected:
            forgone.append(incoming.msat // 1000)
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
        result.expect(bool(is_right) and not is_left, f"{describe(record, incoming)}: {ends}")
    shown = (Fate.CLAIMED, Fate.TIMED_OUT, Fate.WAITING)
    result.figure = ", ".join(f"{seen[kind]} {kind.value}" for kind in shown)
    result.figure += f", {len(forgone)} too small to claim ({sum(forgone):,} sat)"
    return result


def balance_is_swept(record: Record) -> Result:
    """On the node's own commitment, its balance is the largest output that is not the peer's."""
    result = Result()
    for close in confirmed(record):
        sent, peers = close.transaction, balance_script(close.channel, PEER)
        is_due = (sent.height or 0) + CONTEST_DELAY + PATIENCE < last_height(record)
        if close.owner == NODE:
            _, index = max((sat, i) for i, (sat, to) in enumerate(sent.outputs) if to != peers)
            sweep = record.spenders.get(f"{sent.txid}:{index}")
            is_swept = sweep is not None and sweep.txid in record.by_node
            if is_swept or is_due:
                result.expect(is_swept, f"{close.channel.name}, closed at {record.when(sent.at)}")
    return result
