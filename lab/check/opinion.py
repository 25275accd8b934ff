"""Adds what only the lab can see, and accounts for each payment that the lab calls lost."""

import closes
from finding import Result
from record import Json, Record

AUDITS = (
    "conflicting_segments",
    "superseded_messages",
    "uncommitted_messages",
    "cheats_unpunished",
)
LOST = "accepted_lost"


def audits_hold(report: Json) -> bool:
    """The packets, the store, and whether the lab kept up itself."""
    audits = {name: report["measured"].get(name) for name in AUDITS}
    print("\n| The lab's audit | Kind | Runs | Count | |\n|---|---|---|---|---|")
    for name, count in audits.items():
        print(f"| {name} | safety | 1 | {'untested' if count is None else int(count)} |  |")
    print("", *report["reasons"], sep="\n")
    return all(count == 0 for count in audits.values())


def account_for_losses(record: Record, report: Json) -> Result:
    """The lab goes by what peers meant to do. Only the chain can show that it is mistaken."""
    result, endings = Result(), closes.endings(record)
    cases: list[str] = report["cases"].get(LOST, [])
    if (counted := report["measured"].get(LOST)) != len(cases):
        result.breaches.append(f"the lab counted {counted}, and names {len(cases)}")
    for case in cases:
        ending = endings.get(int(case.split()[1]))
        result.expect(ending is not None and ending.is_right, case)
        if ending is not None:
            cost = "" if ending.forgone_sat is None else f", which cost {ending.forgone_sat} sat"
            result.notes.append(f"{case}\n    {ending.story}{cost}")
    return result


def losses_are_accounted_for(record: Record, report: Json) -> bool:
    result = account_for_losses(record, report)
    if result.notes:
        print(f"\nWhat the chain shows of the lab's {LOST}:", *result.notes, sep="\n  ")
    if result.breaches:
        print(f"\nBROKEN: nothing accounts for the lab's {LOST}", *result.breaches, sep="\n  ")
    return not result.breaches
