"""Checks that one lying chain source of three makes the node credit, give up or forget nothing.

The checks of closes, payments and books see the rest of what a belief would cost.
"""

from finding import Result
from liar import BRANCHES, FALSE_SAT
from record import Call, Record

STANDING = ("active", "inactive", "in-doubt")
# What the last lie has left in the status is gone by then.
FORGIVEN_S = 2


def has_liar(record: Record) -> bool:
    return bool(record.calls["liar"])


def lies(record: Record, *kinds: str) -> list[Call]:
    """Those that some host heard."""
    return [lie for lie in record.calls["lie"] if lie.answer and lie.asked in kinds]


def judge(record: Record, reads: list[Call], wrong: list[Call], *kinds: str) -> Result:
    """A read tests the promise only during a lie of these kinds, but may break it at any time."""
    told = lies(record, *kinds)
    examined = sum(lie.start < read.start < lie.end for read in reads for lie in told)
    breaches = [f"{read.host} said {read.answer} at {record.when(read.end)}" for read in wrong]
    return Result(examined, breaches, f"{len(told)} lies")


def height_is_true(record: Record) -> Result:
    """The true height is read after the host's, and never falls."""
    reads = [read for read in record.calls["height"] if read.answer["node"]]
    wrong = [read for read in reads if read.answer["node"] > read.answer["chain"]]
    return judge(record, reads, wrong, *BRANCHES)


def credits_nothing(record: Record) -> Result:
    reads = record.answered("coins")
    return judge(record, reads, [read for read in reads if read.answer >= FALSE_SAT], "deposit")


def forgets_no_coin(record: Record) -> Result:
    """The wallet may not be emptied, since it must keep its reserve."""
    reads = record.answered("coins")
    funded = next((index for index, read in enumerate(reads) if read.answer), len(reads))
    wrong = [read for read in reads[funded:] if not read.answer]
    return judge(record, reads[funded:], wrong, "recent past", "whole past")


def gives_up_no_channel(record: Record) -> Result:
    """The liar spends these channels' fundings, or denies them. Nobody closes them."""
    reads = record.answered("slandered")
    wrong = [read for read in reads if any(it not in STANDING for it in read.answer.values())]
    return judge(record, reads, wrong, "spend", "whole past")


def liar_is_named(record: Record) -> Result:
    result, named = Result(), [read for read in record.answered("named") if read.answer]
    for lie in lies(record, *BRANCHES):
        is_named = any(lie.start + FORGIVEN_S < read.start < lie.end for read in named)
        said = f"the lie about the {lie.asked} at {record.when(lie.start)}"
        result.expect(is_named, said, (lie.start, lie.end))
    return result
