"""Reads a few periods of an aged history again and again, and checks that no answer changes."""

import json
from collections import defaultdict
from datetime import UTC, datetime
from hashlib import sha256

from finding import Result
from record import Json, Record

# As docs/internals/lab.md describes `[age]`.
ATTEMPTS_PER_S, SETTLED_SHARE = 400, 0.55
PERIOD_S = 10
# How far back each period is, as a share of the history. Later ones are in smaller runs.
DEPTHS = (0.98, 0.6, 0.3, 0.1, 0.03)
# Of the 2,200 forwards that a period has on average, this is ten standard deviations.
SPREAD = 320


def period(since: float, until: float) -> tuple[str, ...]:
    first, last = (f"{datetime.fromtimestamp(at, UTC):%Y-%m-%dT%H:%M:%S}" for at in (since, until))
    return "--since", first, "--until", last


def periods(attempts: int, load_start: float) -> list[tuple[str, ...]]:
    starts = (load_start - depth * attempts / ATTEMPTS_PER_S for depth in DEPTHS)
    return [period(start, start + PERIOD_S) for start in starts]


def digest(rows: list[dict[str, str]]) -> Json:
    return [len(rows), sha256(json.dumps(rows).encode()).hexdigest()]


def stays_the_same(record: Record) -> Result:
    """A read may fail in a fault. It may not come back short, whichever disk was wiped."""
    result, answers = Result(), defaultdict(list)
    for call in record.answered("past"):
        answers[call.asked].append(call.answer)
        count = call.answer[0]
        is_whole = abs(count - PERIOD_S * ATTEMPTS_PER_S * SETTLED_SHARE) <= SPREAD
        said = f"{count} forwards from {call.asked}, on {call.host} at {record.when(call.start)}"
        result.expect(is_whole and call.answer == answers[call.asked][0], said)
    return result
