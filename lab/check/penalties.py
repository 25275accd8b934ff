"""Checks that a cheat is punished, unless the node lost its service before it had the secret."""

from collections import defaultdict
from math import inf

from chain import Transaction
from finding import Result
from record import Record
from state import ANCHOR_SAT, CONTEST_DELAY, Commitment, balance_script, cheats
from wire import NODE, PEER, Channel

# An instance that still commits this long after a secret was sent to it has had time to store it.
STORING_S = 1


def used_secret(record: Record, cheat: Commitment) -> bool:
    """BOLT 3: a penalty's witness has a 1 or the revocation key between signature and script."""
    spent = (outpoint for outpoint in cheat.transaction.outpoints if outpoint in record.spenders)
    witnesses = (record.spenders[outpoint].witness_for(outpoint) for outpoint in spent)
    return any(len(witness) == 3 and len(witness[1]) in (1, 33) for witness in witnesses)


def acted_on_revocation(record: Record, cheat: Commitment) -> bool:
    """Whether the node sent anything that BOLT 2 allows only after the peer's last revocation."""
    channel, node = cheat.channel, cheat.channel.sides[NODE]
    signed_next = node.signed > channel.sides[PEER].revoked
    answered_later_signature = node.revoked > channel.revocation.peer_signed
    if signed_next or answered_later_signature or channel.revocation.is_reported:
        return True
    for htlc in channel.acknowledged:
        incoming = record.wire.incoming.get(htlc.hash)
        if incoming is htlc:
            if htlc.settled is None and record.wire.outgoing.get(htlc.hash):
                return True
        elif incoming and incoming.settled is False and incoming.ended < cheat.transaction.at:
            return True
    return False


def had_time(record: Record, cheat: Commitment) -> bool:
    """Whether the revocation's host went on to sign on any connection that it had at the time."""
    return any(
        link.host == host and link.first <= at and at + STORING_S < link.last_promise
        for at, host in cheat.channel.revocation.sent
        for link in record.wire.connections.values()
        if link.peer not in record.slow_peers
    )


def must_be_punished(record: Record, cheat: Commitment) -> bool:
    is_last_revoked = cheat.number == cheat.channel.sides[PEER].revoked - 1
    is_cheat = cheat.owner == PEER and cheat.is_revoked
    return is_cheat and (
        not is_last_revoked
        or used_secret(record, cheat)
        or acted_on_revocation(record, cheat)
        or had_time(record, cheat)
    )


def taken_after(record: Record, parent: Transaction, outpoint: str) -> float:
    """Blocks until the node had an output, or what the cheater's second stage made of it."""
    spender = record.spenders.get(outpoint)
    if spender is None or spender.height is None or parent.height is None:
        return inf
    if spender.txid in record.by_node:
        return spender.height - parent.height
    successor = f"{spender.txid}:{spender.inputs.index(outpoint)}"
    return spender.height - parent.height + taken_after(record, spender, successor)


def punishes(record: Record) -> Result:
    """`closes` judges each cheat that need not be punished, as an ordinary close."""
    delays: dict[Channel, float] = defaultdict(float)
    excused = set()
    for cheat in cheats(record):
        if cheat.transaction.height is None:
            continue
        if not must_be_punished(record, cheat):
            excused.add(cheat.channel.name)
            continue
        for outpoint, (sat, script) in cheat.transaction.outpoints.items():
            if sat != ANCHOR_SAT and script != balance_script(cheat.channel, NODE):
                delay = taken_after(record, cheat.transaction, outpoint)
                delays[cheat.channel] = max(delays[cheat.channel], delay)
    worst = max(delays.values(), default=0)
    result = Result(figure=f"worst {worst:.0f} blocks, {len(excused)} with no time to store")
    for channel, delay in delays.items():
        result.expect(delay < CONTEST_DELAY, f"{channel.name}: the penalty took {delay} blocks")
    return result
