"""Checks that the wallet pays what an operator asked, once. Each call has an amount of its own."""

from collections import Counter

from finding import Result
from record import Record

# BIP 173's example, on regtest.
PAYEE = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
PAYEE_SCRIPT = bytes.fromhex("0014751e76e8199196d454941c45d1b3a323f1433bd6")


def happens_once(record: Record, what: str, amounts: Counter[int]) -> Result:
    """A call whose caller got an error may have taken effect, but not twice."""
    result = Result(figure=f"{len(record.answered(what))} confirmed")
    for call in record.calls[what]:
        times = amounts[call.asked]
        failure = f"{what} of {call.asked} sat at {record.when(call.start)} happened {times} times"
        result.expect(times == 1 or (times == 0 and call.error is not None), failure)
    unasked = amounts.keys() - {call.asked for call in record.calls[what]}
    result.breaches += [f"nobody asked for the {what} of {sat} sat" for sat in unasked]
    return result


def withdraws_once(record: Record) -> Result:
    confirmed = {tx.txid: tx for tx in record.spenders.values()}
    outputs = (output for tx in confirmed.values() for output in tx.outputs)
    amounts = Counter(sat for sat, script in outputs if script == PAYEE_SCRIPT)
    return happens_once(record, "withdrawal", amounts)


def keeps_reserve(record: Record) -> Result:
    """Each of these calls asked for nine tenths of the reserve, and all that is above it."""
    result = Result()
    for call in record.calls["overdraft"]:
        if call.error is None or "must keep" in call.error:
            result.expect(call.error is not None, f"{call.asked} sat at {record.when(call.start)}")
    return result


def opens_once(record: Record) -> Result:
    """A funding leaves only after the peer's signature, and becomes a channel of the node's."""
    books = record.answered("last channels")[-1:]
    listed = Counter(capacity for call in books for _, _, capacity in call.answer.values())
    amounts, breaches = Counter[int](), []
    for channel in record.opened:
        sat = channel.capacity_msat // 1000
        sent = [tx for tx in record.transactions if channel.funding in tx.outpoints]
        if any(channel.funding_signed is None or tx.at < channel.funding_signed for tx in sent):
            breaches.append(f"{channel.name} was broadcast before the peer had signed")
        if any(tx.height is not None for tx in sent):
            amounts[sat] += 1
            if books and not listed[sat]:
                breaches.append(f"{channel.name} is funded, but not among the node's channels")
    result = happens_once(record, "opening", amounts)
    result.breaches += breaches
    return result
