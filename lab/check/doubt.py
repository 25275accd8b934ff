"""Checks that channels are in doubt only with cause, and says which forwards a doubt may hold."""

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
    for call in record.answered("in doubt"):
        said = f"{call.answer} channels at {record.when(call.start)}"
        result.expect(not call.answer or any(start < call.end for start in starts), said)
    result.figure = f"at most {max((c.answer for c in record.answered('in doubt')), default=0)}"
    return result


def holds(record: Record, htlc: Htlc, named: Channel) -> bool:
    """A lost state may have forwarded it, on a channel that closed before its peer could say."""
    seen = [call.end for call in record.answered("in doubt") if call.answer]
    ways = [c for c in record.channels if c.peer == named.peer and c.funding in record.spenders]
    return any(
        htlc.offered < end
        and any(start < at for at in seen)
        and start < record.spenders[way.funding].at + UNSEEN_CLOSE_S
        and all(at < end for at, _ in way.resumed)
        for start, end in causes(record)
        for way in ways
    )
