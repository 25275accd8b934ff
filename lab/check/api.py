"""Checks what the API's callers were told."""

from availability import faults, spans
from epochs import first_known
from finding import Result
from record import Record
from service import LIMIT_S
from state import commitments
from upgrade import STEP_S

FIRST_BASE_MSAT = 1000
# A shared setting that this load does not feel, and its default.
SETTING, FIRST_SETTING = "channels.max_own_delay_blocks", 2016
# Two callers pay each invoice, and one of them is told this.
RIVAL_WAS_FIRST = ("payment is in transition", "invoice is already paid")


def fee_changes_hold(record: Record) -> Result:
    return changes_hold(record, "set fee", "fees", FIRST_BASE_MSAT)


def settings_hold(record: Record) -> Result:
    return changes_hold(record, "set setting", "settings", FIRST_SETTING)


def changes_hold(record: Record, change: str, reading: str, first: int) -> Result:
    """A read shows the last confirmed change, a later one, or one whose caller got no answer."""
    result = Result(figure=f"{len(record.answered(change)):,} confirmed changes")
    for key in {call.asked[0] for call in record.calls[change]}:
        writes = {call.asked[1]: call for call in record.calls[change] if call.asked[0] == key}
        reads = record.answered(reading)
        for read in reads:
            value = read.answer.get(key)
            write = writes.get(value)
            confirmed = [v for v, w in writes.items() if not w.error and w.end < read.start]
            is_known = write.start < read.end if write else value == first
            # Each change lowers the value.
            is_fresh = is_known and value <= min(confirmed, default=first)
            result.expect(
                is_fresh or bool(is_known and write and write.error),
                f"{key} was {value} at {record.when(read.start)}, after {confirmed[-1:]}",
            )
    return result


def addresses_are_new(record: Record) -> Result:
    given, result = set(), Result()
    for call in record.answered("address"):
        address = call.answer[0]["address"]
        result.expect(address not in given, f"{address} again at {record.when(call.end)}")
        given.add(address)
    return result


def upgrade_completes(record: Record) -> Result:
    """The steps on separate machines are among the faults, with any failure as `no_effect`."""
    result = Result()
    for step in record.end["faults"]:
        if step["asked"]["action"] == "upgrade":
            took, failure = step["end"] - step["start"], step["no_effect"]
            said = f"upgrade at {record.when(step['start'])} took {took:.0f} s: {failure}"
            result.expect(failure is None and took <= STEP_S, said)
    for call in (c for what in ("upgrade", "handover", "finish") for c in record.calls[what]):
        failure = f"{call.what} of {call.host} at {record.when(call.start)}: {call.error}"
        result.expect(call.error is None, failure, (call.start, call.end))
    return result


def members_change(record: Record) -> Result:
    """Each change ends. One that meets no fault costs at most one handover."""
    result, began = Result(), first_known(record).values()
    for call in record.calls["change"]:
        said = f"{call.answer} {call.asked} at {record.when(call.start)}"
        result.expect(call.error is None, f"{said}: {call.error}")
        struck = record.end["faults"]
        if not any(f["start"] < call.end and call.start < f["end"] + LIMIT_S for f in struck):
            epochs = sum(call.start < at < call.end for at in began)
            result.breaches += [f"{said} took {epochs} takeovers"] * (epochs > 1)
    return result


def closes_happen(record: Record) -> Result:
    closed = {c.channel.name for c in commitments(record) if c.transaction.height is not None}
    result = Result()
    for call in record.answered("close"):
        result.expect(call.asked in closed, f"{call.asked}, closed at {record.when(call.end)}")
    return result


def any_host_answers(record: Record) -> Result:
    """Every call succeeds once the last fault has been over for ten seconds."""
    whole = spans(record, lambda stretch: stretch.faults == 0)
    starts = [fault.start for fault in faults(record)]
    result = Result()
    reads = ("fees", "forwards", "history", "balance", "invoice state")
    for what in (*reads, "set fee", "address", "opening", "withdrawal", "invoice", "pay"):
        for call in record.calls[what]:
            since = call.start - LIMIT_S
            is_whole = any(start <= since and call.end <= end for start, end in whole)
            if is_whole and not any(since <= at <= call.end for at in starts):
                failure = f"{what} on {call.host} at {record.when(call.start)}: {call.error}"
                is_answered = call.error is None or call.error.endswith(RIVAL_WAS_FIRST)
                result.expect(is_answered, failure, (call.start, call.end))
    return result
