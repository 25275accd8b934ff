"""Checks that no payment is lost, and that the node's books agree with the wire."""

from collections import Counter
from collections.abc import Iterator

from finding import Result
from record import Record
from wire import Channel, Htlc


def payments(record: Record) -> Iterator[tuple[Htlc, list[Htlc], Channel]]:
    """Each payment between channels that stayed open: its HTLCs in and out, and its destination."""
    for name, _, to, _ in record.end["payments"]:
        incoming, outgoing = record.wire.incoming.get(name), record.wire.outgoing.get(name, [])
        destination = outgoing[0].channel if outgoing else record.channels[to]
        if incoming and incoming.channel.is_open and destination.is_open:
            yield incoming, outgoing, destination


def describe(record: Record, htlc: Htlc) -> str:
    return f"{htlc.hash}, offered on {htlc.channel.name} at {record.when(htlc.offered)}"


def loses_no_payment(record: Record) -> Result:
    result = Result()
    for name, outgoing in record.wire.outgoing.items():
        incoming = record.wire.incoming.get(name)
        if not incoming or len(outgoing) > 1 or outgoing[0].msat > incoming.msat:
            result.breaches.append(f"{describe(record, outgoing[0])}: more went out than came in")
    for incoming, outgoing, _ in payments(record):
        result.examined += 1
        downstream = outgoing[0].settled if outgoing else False
        if incoming.settled is None or incoming.settled != downstream:
            ends = f"settled is {incoming.settled} in and {downstream} out"
            result.breaches.append(f"{describe(record, incoming)}: {ends}")
    return result


def siblings_stand_in(record: Record) -> Result:
    """A forward that leaves on another channel than its payer named goes to the same peer."""
    result = Result()
    for name, _, to, _ in record.end["payments"]:
        for outgoing in record.wire.outgoing.get(name, []):
            if outgoing.channel is not (named := record.channels[to]):
                said = f"{describe(record, outgoing)}, in place of {named.name}"
                result.expect(outgoing.channel.peer == named.peer, said)
    return result


def waits_until_irrevocable(record: Record) -> Result:
    """BOLT 2: a peer could otherwise take back the offer or the failure that the node passed on."""
    result = Result()
    for name, outgoing in record.wire.outgoing.items():
        if incoming := record.wire.incoming.get(name):
            onward, early = outgoing[0], []
            if onward.offered < incoming.irrevocable:
                early.append("forwarded")
            is_failed = incoming.settled is False and onward.channel.is_open
            if is_failed and incoming.ended < onward.irrevocable:
                early.append("failed")
            result.examined += 1
            result.breaches += [f"{describe(record, incoming)}: {act} too early" for act in early]
    return result


def fails_no_payment(record: Record) -> Result:
    result = Result()
    for incoming, outgoing, destination in payments(record):
        if incoming.channel.facts["steady"] and destination.facts["steady"]:
            failure = f"for {destination.name}, failed at {record.when(incoming.ended)}"
            result.expect(
                bool(outgoing) or incoming.settled is not False,
                f"{describe(record, incoming)} {failure}",
                (incoming.offered, incoming.ended),
            )
    return result


def balances_agree(record: Record) -> Result:
    """An HTLC whose other channel closed may rightly wait for the chain."""
    judged = {incoming.hash for incoming, _, _ in payments(record)}
    result = Result()
    for call in record.answered("last channels")[-1:]:
        for channel in record.channels:
            if channel.is_open and all(htlc.hash in judged for htlc in channel.pending):
                wire = [channel.node_msat // 1000, 0], channel.capacity_msat - channel.node_msat
                told = call.answer.get(channel.name, [])[:2], channel.facts["peer_balance_msat"]
                result.expect(told == wire, f"{channel.name}: node and peer say {told}, not {wire}")
    return result


def ledger_is_exact(record: Record) -> Result:
    """The last reading has each settled forward once, and all that earlier readings had."""
    is_open = {channel.name for channel in record.channels + record.opened if channel.is_open}
    settled = Counter(
        (incoming.channel.name, out.channel.name, str(out.msat), str(incoming.msat - out.msat))
        for incoming, outgoing, _ in payments(record)
        for out in outgoing
        if incoming.settled
    )
    result = Result()
    for last in record.answered("last forwards")[-1:]:
        rows = {tuple(row) for row in last.answer}
        listed = Counter(tuple(row[1:]) for row in last.answer if is_open.issuperset(row[1:3]))
        result.examined = settled.total()
        result.breaches += [f"not in the ledger: {row}" for row in (settled - listed).elements()]
        result.breaches += [f"never settled: {row}" for row in (listed - settled).elements()]
        for call in record.answered("forwards"):
            gone = [row for row in call.answer if tuple(row) not in rows]
            result.breaches += [f"read at {record.when(call.end)}, and gone: {row}" for row in gone]
    return result
