"""The promises, the check of each, and the report."""

from collections import Counter
from collections.abc import Callable

import api
import availability
import belief
import blinded
import closes
import doubt
import epochs
import money
import own
import past
import penalties
import service
import starving
import state
import survival
import wallet
from finding import Result
from record import Record

EXAMPLES = 20

CHECKS: dict[str, Callable[[Record], Result]] = {
    "A successor knows all that was signed and revoked": state.remembers,
    "A superseded instance is silent": epochs.superseded_is_silent,
    "Each epoch has one holder": epochs.one_holder,
    "No revoked state is broadcast": state.broadcasts_latest,
    "No height is signed twice": state.signs_once,
    "Every secret is of its chain": state.reveals_true_secrets,
    "No honest channel closes": state.closes_only_when_told,
    "Balances agree": money.balances_agree,
    "With no quorum, work is refused": service.refuses_without_quorum,
    "A new payment settles within 10 s": service.first_payment_settles,
    "99% of new payments pass within 10 s": service.most_payments_pass,
    "99% of channels forward within 10 s": service.most_channels_forward,
    "No 10 s pass without a settlement": service.never_stalls,
    "No stall or wall clock causes a takeover": epochs.moves_only_with_cause,
    "No accepted payment is lost": money.loses_no_payment,
    "Only what is irrevocable is passed on": money.waits_until_irrevocable,
    "A blinded path stays hidden": blinded.paths_stay_hidden,
    "A payment on a closed channel ends rightly": closes.payments_end,
    "The node sweeps its balance after a close": closes.balance_is_swept,
    "The node fails no payment of healthy peers": money.fails_no_payment,
    "A cheat is punished": penalties.punishes,
    "An upgrade completes": api.upgrade_completes,
    "A confirmed fee change holds": api.fee_changes_hold,
    "A confirmed change of a setting holds": api.settings_hold,
    "A confirmed force close happens": api.closes_happen,
    "A close by agreement pays the node's balance": closes.agreed_closes_pay,
    "A channel is opened once, and safely": wallet.opens_once,
    "A withdrawal is paid once": wallet.withdraws_once,
    "A withdrawal leaves the reserve": wallet.keeps_reserve,
    "Each deposit address is new": api.addresses_are_new,
    "The forwarding ledger is exact": money.ledger_is_exact,
    "An own payment is sent at most once, and ends": own.pays_once,
    "Every host tells a payment's true outcome": own.outcomes_are_true,
    "An invoice is paid at most once": own.receives_once,
    "No invoice or receipt is lost": own.keeps_receipts,
    "The books agree with the wire and the chain": own.books_agree,
    "Any host answers": api.any_host_answers,
    "Only the holder is healthy as the active": epochs.health_is_true,
}
# Each applies only to the runs that have its subject.
SPECIAL: dict[str, tuple[Callable[[Record], object], Callable[[Record], Result]]] = {
    "A sibling channel leads to the same peer": (
        lambda record: record.start["workload"].get("default_limits"),
        money.siblings_stand_in,
    ),
    "No channel is in doubt without cause": (
        lambda record: record.calls["in doubt"],
        doubt.only_with_cause,
    ),
    "Old history stays the same": (
        lambda record: record.start["workload"].get("age"),
        past.stays_the_same,
    ),
    "A change of members completes": (lambda record: record.calls["changing"], api.members_change),
    "A lying source moves no height": (belief.has_liar, belief.height_is_true),
    "A lying source's deposit is not credited": (belief.has_liar, belief.credits_nothing),
    "A lying source takes no coin away": (belief.has_liar, belief.forgets_no_coin),
    "A lying source ends no channel": (belief.has_liar, belief.gives_up_no_channel),
    "A lying source is named": (belief.has_liar, belief.liar_is_named),
    "No fault of one machine ends a connection": (survival.lone_faults, survival.connections_last),
    "No fault of one machine holds a payment": (survival.lone_faults, survival.holds_no_payment),
}
# A machine that is too busy for the load can break these. It excuses no other.
TIMED = {
    service.first_payment_settles,
    service.most_payments_pass,
    service.most_channels_forward,
    service.never_stalls,
    epochs.moves_only_with_cause,
    money.fails_no_payment,
    api.upgrade_completes,
    api.members_change,
    api.any_host_answers,
    belief.liar_is_named,
    survival.connections_last,
    survival.holds_no_payment,
}


def describe(record: Record) -> None:
    start, end = record.start["load"]
    struck = availability.faults(record)
    overlapping = sum(any(o.start < f.start < o.end for o in struck) for f in struck)
    kinds = ", ".join(f"{n} {kind}" for kind, n in Counter(f.action for f in struck).most_common())
    seconds = ", ".join(f"{n} {kind}" for kind, n in service.seconds(record).items())
    rate = len(record.wire.incoming) / (end - start)
    print(f"{end - start:.0f} s, {len(record.channels):,} channels, {rate:.0f} payments a second.")
    print(f"{len(struck)} faults, {overlapping} of them during another: {kinds}.")
    print(f"Seconds: {seconds}.")
    starved_s = sum(last - first for first, last in starving.spans(record))
    print(f"The machine starved the hosts or the lab for {starved_s:.0f} s.")
    print(f"The chain was reorganised {len(record.calls['reorganisation'])} times.")
    for kind, count in Counter(call.answer for call in record.answered("change")).items():
        print(f"`picket members {kind}` succeeded {count} times.")
    for fault in record.end["faults"]:
        if fault["no_effect"]:
            print(f"The fault at {record.when(fault['start'])} had no effect: {fault['no_effect']}")


def unproven(record: Record, result: Result) -> list[str]:
    """The breaches that a starved machine can explain. They still fail the run."""
    starved, times = starving.spans(record), result.times
    return [it for it in result.breaches if it in times and starving.overlaps(starved, *times[it])]


def report(record: Record) -> bool:
    """Prints a table. Returns whether every promise was tested and held."""
    describe(record)
    checks = CHECKS | {name: check for name, (has, check) in SPECIAL.items() if has(record)}
    if record.start["workload"]["name"] == "lone-faults":
        del checks["With no quorum, work is refused"]
    results = {promise: check(record) for promise, check in checks.items()}
    print("\n| Promise | Kind | Cases | Breaches | |\n|---|---|---|---|---|")
    for promise, result in results.items():
        verdict = f"{len(result.breaches):,}" if result.examined or result.breaches else "untested"
        if result.breaches and unproven(record, result) == result.breaches:
            verdict = "starved"
        kind = "timing" if checks[promise] in TIMED else "safety"
        print(f"| {promise} | {kind} | {result.examined:,} | {verdict} | {result.figure} |")
    for promise, result in results.items():
        if result.notes:
            print(f"\nNoted: {promise}", *result.notes, sep="\n  ")
        starved = set(unproven(record, result))
        for word, is_starved in (("BROKEN", False), ("STARVED", True)):
            if cases := [it for it in result.breaches if (it in starved) == is_starved]:
                print(f"\n{word}: {promise}, {len(cases):,} times", *cases[:EXAMPLES], sep="\n  ")
    has_books = bool(record.answered("last forwards"))
    if not has_books:
        print("\nBROKEN: no host would show the books after the drain")
    return has_books and all(it.examined and not it.breaches for it in results.values())
