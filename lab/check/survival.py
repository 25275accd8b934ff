"""Checks that no fault of one machine ends a connection, or holds a payment for 10 s."""

from collections import defaultdict
from math import inf

from allowance import is_healthy
from availability import faults
from finding import Result
from record import Record
from service import LIMIT_S, between_healthy_peers

# Only behind these does a connection outlive the machine by which it entered.
ENTRIES = ("segment", "routed", "anycast")
# A fault is alone if no other is in force for this long before or after it.
APART_S = 8


def lone_faults(record: Record) -> list[tuple[float, float]]:
    """From each such fault of one machine until the next, once the upgrade is finished."""
    struck, spans = faults(record), []
    finished = min((call.end for call in record.answered("finish")), default=inf)
    for fault in struck if record.entry in ENTRIES else ():
        others = [other for other in struck if other is not fault]
        is_alone = not any(
            other.start < fault.end + APART_S and fault.start < other.end + APART_S
            for other in others
        )
        if is_alone and len(fault.instances | fault.members) == 1 and finished < fault.start:
            later = (other.start for other in others if other.start > fault.start)
            spans.append((fault.start, min(later, default=record.start["load"][1])))
    return spans


def connections_last(record: Record) -> Result:
    """No healthy peer hears the node on a new connection. One that died unseen holds a payment."""
    unhealthy = {channel.peer for channel in record.channels if not is_healthy(channel)}
    begun = defaultdict(list)
    for connection in record.wire.connections.values():
        if connection.peer not in unhealthy:
            begun[connection.peer].append(connection.first)
    result = Result()
    for start, end in lone_faults(record):
        for peer, times in begun.items():
            again = min((at for at in times if start <= at < end), default=None)
            said = f"peer {peer} connected at {record.when(again or 0)}"
            said += f", after the fault at {record.when(start)}"
            result.expect(again is None, said, (start, again or end))
    return result


def holds_no_payment(record: Record) -> Result:
    """From falling due until it reached its receiver, and from the answer until that came back."""
    result, longest, due = Result(), 0.0, between_healthy_peers(record)
    struck = [fault.start for fault in faults(record)]
    for start, end in lone_faults(record):
        for at, name, *_ in (payment for payment in due if payment[0] < end):
            incoming, outgoing = record.wire.incoming.get(name), record.wire.outgoing.get(name)
            if at < start - 1:
                # Its receiver may have held it until the fault.
                if not (incoming and outgoing and start - 1 <= outgoing[0].ended < end):
                    continue
                legs = [(outgoing[0].ended, inf if incoming.settled is None else incoming.ended)]
            elif incoming is None or incoming.settled is None:
                legs = [(at, inf)]
            elif outgoing:
                legs = [(at, outgoing[0].offered), (outgoing[0].ended, incoming.ended)]
            else:
                legs = [(at, incoming.ended)]
            # What the next fault finds under way is not this one's doing.
            until = end if end in struck else inf
            held = sum(max(0, min(last, until) - first) for first, last in legs)
            longest = max(longest, held)
            said = f"{name}, due at {record.when(at)}, was held for {held:.1f} s"
            result.expect(held < LIMIT_S, said, (start, legs[-1][1]))
    result.figure = f"worst {longest:.2f} s, round trips included"
    return result
