"""Checks that channels are in doubt only with cause, and says which forwards a doubt may hold."""

from itertools import pairwise
from math import inf

from availability import Service, Span, spans
from finding import Result
from record import Record
from wire import Channel, Htlc

# A close this long before an outage may not have been logged.
UNSEEN_CLOSE_S = 2


def causes(record: Record) -> list[Span]:
    """When members had restarted, with too few others up to vouch for them."""
    return spans(record, lambda it: bool(it.doubted) and it.service is not Service.DUE)


def only_with_cause(record: Record) -> Result:
    """So one failure at a time puts no channel in doubt, and with arbiters nor do two."""
    result, starts = Result(), [start for start, _ in causes(record)]
    counts = [(call, sum(call.answer.values())) for call in record.answered("in doubt")]
    for call, count in counts:
        said = f"{count} channels at {record.when(call.start)}"
        result.expect(not count or any(start < call.end for start in starts), said)
    result.figure = f"at most {max((count for _, count in counts), default=0)}"
    return result


def stayed_in_doubt(record: Record, channel: Channel, since: float, until: float) -> bool:
    """Whether the outage that began at `since`, before the next at `until`, left it in doubt.

    A doubt falls on all channels at once, so a host must have shown a new one. From then on each
    list must have this channel in doubt. One that is known to be closed is no longer listed.
    """
    polls = record.answered("in doubt")
    doubted = [{name for name, is_doubted in call.answer.items() if is_doubted} for call in polls]
    for index, (before, now) in enumerate(pairwise([set[str](), *doubted])):
        if since < polls[index].end < until and now - before:
            return all(call.answer.get(channel.name, True) for call in polls[index:])
    return False


def holds(record: Record, htlc: Htlc, named: Channel) -> bool:
    """A lost state may have forwarded it, on a channel that closed before its peer could say."""
    ways = [c for c in record.channels if c.peer == named.peer and c.funding in record.spenders]
    return any(
        htlc.offered < end
        and start < record.spenders[way.funding].at + UNSEEN_CLOSE_S
        and all(at < end for at, _ in way.resumed)
        and stayed_in_doubt(record, way, start, until)
        for (start, end), (until, _) in pairwise([*causes(record), (inf, inf)])
        for way in ways
    )
