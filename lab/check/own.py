"""Checks the node's own payments, its receipts and its books against the wire and the chain."""

from collections.abc import Iterator
from hashlib import sha256
from math import inf

import doubt
from finding import Result
from record import Call, Json, Record
from service import LIMIT_S
from wallet import PAYEE_SCRIPT
from wire import Htlc

# Of every invoice, whoever pays it.
AMOUNT_SAT = 2001
AMOUNT_MSAT = AMOUNT_SAT * 1000
PAYING = ("pay", "pay again", "pay in vain")


def may_be_paid(htlc: Htlc, at: float) -> bool:
    """Whether its receiver has taken it by then, or still could."""
    return htlc.settled is not False or at < htlc.irrevocable


def pays_once(record: Record) -> Result:
    """No HTLC leaves while earlier ones can still take the amount, and none is left pending."""
    result = Result()
    for name, htlcs in record.paid.items():
        for index, htlc in enumerate(htlcs):
            out = sum(it.msat for it in htlcs[:index] if may_be_paid(it, htlc.offered)) + htlc.msat
            said = f"{name} at {record.when(htlc.offered)}: {out} msat out, settled {htlc.settled}"
            result.expect(out <= AMOUNT_MSAT and htlc.settled is not None, said)
    result.figure = f"{sum(map(was_paid, record.paid.values())):,} paid"
    return result


def was_paid(htlcs: list[Htlc]) -> bool:
    return any(htlc.settled for htlc in htlcs)


def statements(
    record: Record, whats: tuple[str, ...], listing: str, names: list[str]
) -> Iterator[tuple[Call, str, Json]]:
    """What each call said of each hash. A full list says None of a hash that it lacks."""
    for call in (call for what in whats for call in record.calls[what]):
        if call.error is None:
            yield call, call.asked, call.answer[0]
        elif "isn't initiated" in call.error or "unable to locate" in call.error:
            if "cannot tell" not in call.error:
                yield call, call.asked, None
        elif "already paid" in call.error:
            yield call, call.asked, {"status": "already paid"}
        elif "nothing was paid" in call.error:
            yield call, call.asked, {"status": "failed"}
    for call in record.answered(listing):
        rows = {row["hash"]: row for row in call.answer}
        yield from ((call, name, rows.get(name)) for name in names)


def is_kept_by_doubt(record: Record, name: str, at: float, failures: list[float]) -> bool:
    """An unpaid payment that a doubt found in flight stays so while any channel is in doubt.

    `failures` are the times by which some host had called it failed.
    """
    polls = [poll for poll in record.answered("in doubt") if poll.end <= at]
    if not polls or not polls[-1].answer or was_paid(record.paid[name]):
        return False
    calls = (call for what in PAYING for call in record.calls[what] if call.asked == name)
    return any(
        call.start < end + LIMIT_S and not any(call.start < failed < start for failed in failures)
        for call in calls
        for start, end in doubt.causes(record)
    )


def outcomes_are_true(record: Record) -> Result:
    """Each answer was true at some moment of its call. No success is ever taken back."""
    told = list(statements(record, (*PAYING, "payment state"), "last payments", [*record.paid]))
    succeeded: dict[str, float] = {}
    failed: dict[str, list[float]] = {name: [] for name in record.paid}
    for call, name, row in told:
        if row and row["status"] == "succeeded":
            succeeded[name] = min(call.end, succeeded.get(name, inf))
        elif row and row["status"] == "failed":
            failed[name].append(call.end)
    result = Result()
    for call, name, row in told:
        status = row["status"] if row else "unknown"
        earlier = [htlc for htlc in record.paid[name] if htlc.offered < call.start]
        if status == "succeeded":
            is_proven = sha256(bytes.fromhex(row["preimage"])).hexdigest() == name
            is_exact = (row["amount_msat"], row["fee_msat"]) == (str(AMOUNT_MSAT), "0")
            holds = is_proven and is_exact and was_paid(record.paid[name])
        elif status == "already paid":
            holds = was_paid(record.paid[name])
        elif status == "failed":
            holds = not any(may_be_paid(htlc, call.end) for htlc in earlier)
        elif status == "unknown":
            holds = not earlier
        else:
            is_last = call.what == "last payments"
            may_last = not is_last or is_kept_by_doubt(record, name, call.start, failed[name])
            holds = may_last and call.start < succeeded.get(name, inf)
        result.expect(holds, f"{name} was {status} on {call.host} at {record.when(call.start)}")
    return result


def receives_once(record: Record) -> Result:
    """Peers offer each invoice several HTLCs of its whole amount. One at most is taken."""
    result = Result(figure=f"{sum(map(len, record.received.values())):,} HTLCs")
    for name, htlcs in record.received.items():
        ends = [htlc.settled for htlc in htlcs]
        if ends:
            said = f"{name}, offered at {record.when(htlcs[0].offered)}: settled is {ends}"
            result.expect(None not in ends and ends.count(True) <= 1, said)
    return result


def keeps_receipts(record: Record) -> Result:
    """Once a preimage has left, the node takes the money and every host says that it has."""
    result, names = Result(), [*record.received]
    left = {name: record.wire.preimages.get(name[:16], inf) for name in names}
    for name in (name for name in names if left[name] < inf):
        said = f"the preimage of {name} left at {record.when(left[name])}, for nothing"
        result.expect(was_paid(record.received[name]), said)
    for call, name, row in statements(record, ("invoice state",), "last invoices", names):
        state = row["state"] if row else "unknown"
        if state == "paid":
            taken = sum(htlc.msat for htlc in record.received[name] if htlc.settled)
            holds = row["received_msat"] == str(taken) and taken >= AMOUNT_MSAT
        else:
            holds = state == "open" and call.start < left[name]
        result.expect(holds, f"{name} was {state} on {call.host} at {record.when(call.start)}")
    return result


def settled_msat(payments: dict[str, list[Htlc]]) -> int:
    return sum(htlc.msat for htlcs in payments.values() for htlc in htlcs if htlc.settled)


def books_agree(record: Record) -> Result:
    """The node's own comparison never fails, and its last totals are the record's."""
    result = Result()
    for what in ("balance", "last balance", "last export"):
        for call in record.calls[what]:
            if call.error is None or "the books add up" in call.error:
                result.expect(call.error is None, f"at {record.when(call.start)}: {call.error}")
    confirmed = {tx.txid: tx for tx in record.spenders.values()}
    funded = record.channels + [c for c in record.opened if c.funding[:64] in confirmed]
    in_channels = sum(c.node_msat for c in funded if c.funding not in record.spenders)
    outputs = (output for tx in confirmed.values() for output in tx.outputs)
    due = {
        "channels_msat": in_channels,
        "payment": -settled_msat(record.paid | record.drained),
        "receipt": settled_msat(record.received),
        "withdrawal": -1000 * sum(sat for sat, script in outputs if script == PAYEE_SCRIPT),
    }
    told: dict[str, str] = {}
    for call in record.answered("last balance"):
        told |= call.answer[0]
    for call in record.answered("last export"):
        told |= {row["kind"]: row["change_msat"] for row in call.answer}
    # Withdrawals from before an upgrade are in its opening balance.
    if int(told.get("opening-balance", 0)):
        del due["withdrawal"]
    for kind, msat in due.items():
        result.expect(int(told.get(kind, 0)) == msat, f"{kind} is {told.get(kind)}, not {msat}")
    return result
