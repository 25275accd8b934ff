"""Checks that only the holder of the newest epoch speaks."""

from bisect import bisect_left
from collections import defaultdict
from math import inf

from availability import faults
from finding import Result
from record import Record
from service import LIMIT_S, clocks, is_prompt, nearly_all, timed

# A packet that was on the wire at the takeover still arrives.
WIRE_S = 0.05
# A handover has committed when its command ends, so it explains no takeover after the next polls.
HANDOVER_S = 1


def holders(record: Record) -> dict[int, set[str]]:
    """The hosts that claimed each epoch, or that the history names for it."""
    addresses = sorted({call.host for call in record.calls["epoch"]})
    hosts = defaultdict(set)
    for call in record.calls["epoch"]:
        if call.answer["active"]:
            hosts[call.answer["epoch"]].add(call.host)
    for call in record.answered("history"):
        for row in call.answer:
            hosts[int(row["epoch"])].add(addresses[int(row["host"].removeprefix("host-")) - 1])
    return hosts


def first_known(record: Record) -> dict[int, float]:
    """When any host first showed each epoch."""
    latest_first = sorted(record.calls["epoch"], key=lambda call: -call.end)
    return {call.answer["epoch"]: call.end for call in latest_first}


def terms(record: Record) -> dict[str, list[tuple[float, float]]]:
    """For each host, spans that certainly contain its epochs.

    An epoch had not begun while an earlier one was active, and was over once any host knew of a
    later one.
    """
    last_active: dict[int, float] = {}
    for call in record.calls["epoch"]:
        epoch = call.answer["epoch"]
        if call.answer["active"]:
            last_active[epoch] = max(call.start, last_active.get(epoch, -inf))
    known, spans = first_known(record), defaultdict(list)
    for epoch, hosts in holders(record).items():
        start = max((at for other, at in last_active.items() if other < epoch), default=-inf)
        end = min((at for other, at in known.items() if other > epoch), default=inf)
        for host in hosts:
            spans[host].append((start, end))
    return spans


def one_holder(record: Record) -> Result:
    result = Result()
    for epoch, hosts in holders(record).items():
        result.expect(len(hosts) == 1, f"epoch {epoch} was held by {sorted(hosts)}")
    return result


def moves_only_with_cause(record: Record) -> Result:
    """Each takeover comes during a fault that can explain it, or within ten seconds of one."""
    causes = [
        (fault.start, fault.end + (HANDOVER_S if fault.action == "handover" else LIMIT_S))
        for fault in faults(record)
        if fault.may_move_the_node
    ]
    known = sorted((epoch, at) for epoch, at in first_known(record).items() if epoch > 0)
    result = Result()
    for epoch, at in known[1:]:
        is_explained = any(start <= at <= end for start, end in causes)
        result.expect(is_explained, f"epoch {epoch} began at {record.when(at)}")
    return result


def most_channels_resume(record: Record) -> Result:
    """The last successor within a fault's clock reestablishes 99% of the channels, busy or not."""
    held, known = holders(record), first_known(record)
    spans, ends = terms(record), []
    prompt = [sorted(channel.resumed) for channel in record.channels if is_prompt(channel)]
    for start, stop in clocks(record):
        new = [e for e, at in known.items() if e in held and start <= at < stop]
        if new and (epoch := max(new)) > min(held):
            host = min(held[epoch])
            began = max(first for first, _ in spans[host] if first <= known[epoch])
            later = (times[bisect_left(times, (began,)) :] for times in prompt)
            resumed = [next((at for at, by in times if by == host), inf) for times in later]
            # If the earlier holder served for so long, the fault's start began no outage.
            since = began if began - start > LIMIT_S else start
            ends.append((since, stop, nearly_all(resumed)))
    return timed(record, ends)


def superseded_is_silent(record: Record) -> Result:
    """All that a connection or a broadcast brought from the node falls within one term.

    A slow reader's bytes lose their arrival times while they wait, so they prove nothing.
    """
    spans, result, slow = terms(record), Result(), record.slow_peers
    heard = [
        (c.host, c.first, c.last) for c in record.wire.connections.values() if c.peer not in slow
    ]
    heard += [(tx.host, tx.at, tx.at) for tx in record.transactions if tx.host]
    for host, first, last in heard:
        result.expect(
            any(start <= first and last <= end + WIRE_S for start, end in spans[host]),
            f"{host} spoke from {record.when(first)} to {record.when(last)}, outside its epochs",
        )
    return result


def health_is_true(record: Record) -> Result:
    spans, result = terms(record), Result()
    for call in record.calls["health"]:
        if call.answer:
            result.expect(
                any(start <= call.end and call.start <= end for start, end in spans[call.host]),
                f"{call.host} said that it was active at {record.when(call.start)}",
            )
    return result
