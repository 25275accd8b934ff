"""Checks that channels are in doubt only with cause."""

from availability import Service, Span, spans
from finding import Result
from record import Record


def causes(record: Record) -> list[Span]:
    """When members had restarted, with too few others up to vouch for them."""
    return spans(record, lambda it: bool(it.doubted) and it.service is not Service.DUE)


def only_with_cause(record: Record) -> Result:
    """So one failure at a time puts no channel in doubt, and with arbiters nor do two."""
    result, starts = Result(), [start for start, _ in causes(record)]
    for call in (polls := record.answered("in doubt")):
        said = f"{call.answer} channels at {record.when(call.start)}"
        result.expect(not call.answer or any(start < call.end for start in starts), said)
    result.figure = f"at most {max((call.answer for call in polls), default=0)}"
    return result
