"""Checks that the node serves when it can, and refuses when it has no quorum."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from math import ceil, inf

from availability import faults, spans
from finding import Result
from record import Record
from wire import Channel

LIMIT_S = 10
# Time for a fault to take hold, and for what was committed before it to arrive.
ONSET_S = 2
# Peers that can be dialled and that accept a second connection, so that they add no wait.
PROMPT_CLASSES = ("exchange", "router")
SAMPLE_S = 2


def is_prompt(channel: Channel) -> bool:
    return channel.is_open and channel.facts["class"] in PROMPT_CLASSES


def nearly_all(times: list[float]) -> float:
    """The time by which 99% had come."""
    return sorted(times)[ceil(len(times) * 0.99) - 1]


def within_limit(record: Record, waits: list[tuple[float, float]]) -> Result:
    ordered = sorted(wait for _, wait in waits) or [0]
    result = Result(figure=f"median {ordered[len(ordered) // 2]:.2f} s, worst {ordered[-1]:.2f} s")
    for start, wait in waits:
        result.expect(wait <= LIMIT_S, f"{wait:.2f} s from {record.when(start)}")
    return result


def clocks(record: Record) -> Iterator[tuple[float, float]]:
    """When each fault's clock starts, and when another fault or the load's end stops it."""
    starts = [fault.start for fault in faults(record)]
    for first, last in spans(record, lambda stretch: stretch.is_available):
        yield from pairwise([first, *(at for at in starts if first < at < last), last])


def timed(record: Record, clock_ends: list[tuple[float, float, float]]) -> Result:
    """A wait that its clock's stop cut short counts only if it was already too long."""
    waits = [(at, end - at) for at, stop, end in clock_ends if end <= stop or stop - at > LIMIT_S]
    return within_limit(record, waits)


def first_payment_settles(record: Record) -> Result:
    settled = sorted((h.offered, h.ended) for h in record.wire.incoming.values() if h.settled)
    ends = []
    for start, stop in clocks(record):
        later = settled[bisect_left(settled, (start,)) : bisect_left(settled, (stop,))]
        ends.append((start, stop, min((ended for _, ended in later), default=inf)))
    return timed(record, ends)


def most_payments_pass(record: Record) -> Result:
    """99% of the payments that fall due just after the clock's start reach their receivers."""
    prompt = [is_prompt(channel) for channel in record.channels]
    due = sorted((at, name) for name, a, b, at in record.end["payments"] if prompt[a] and prompt[b])
    ends = []
    for start, stop in clocks(record):
        sample = due[bisect_left(due, (start,)) : bisect_left(due, (start + SAMPLE_S,))]
        forwards = (record.wire.outgoing.get(name) for _, name in sample)
        if arrivals := [htlcs[0].offered if htlcs else inf for htlcs in forwards]:
            ends.append((start, stop, nearly_all(arrivals)))
    return timed(record, ends)


def never_stalls(record: Record) -> Result:
    settled = sorted(htlc.ended for htlc in record.wire.incoming.values() if htlc.settled)
    waits = []
    for start, end in spans(record, lambda stretch: stretch.is_available):
        times = [start, *settled[bisect_left(settled, start) : bisect_left(settled, end)], end]
        waits.append(max(((a, b - a) for a, b in pairwise(times)), key=lambda gap: gap[1]))
    return within_limit(record, waits)


def refuses_without_quorum(record: Record) -> Result:
    promises = sorted(at for c in record.channels if c.facts["steady"] for at in c.promise_times)
    answers = [call for what in ("fees", "set fee", "address") for call in record.answered(what)]
    result = Result()
    for lost, end in spans(record, lambda stretch: stretch.members < 2):
        if (start := lost + ONSET_S) < end:
            sent = bisect_left(promises, end) - bisect_left(promises, start)
            answered = sum(start < call.start and call.end < end for call in answers)
            result.expect(
                sent + answered == 0,
                f"with no quorum from {record.when(lost)} to {record.when(end)}: "
                f"{sent} new signatures and secrets, and {answered} answers",
            )
    return result
