"""Checks that the node serves when service is due, and refuses when it has no quorum."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import ceil, inf
from statistics import median_high as median

from allowance import Allowances, healthy_until, is_healthy
from availability import Clock, Fault, Service, faults, spans
from finding import Result
from record import Record
from wire import Channel, Htlc

LIMIT_S = 10
# Waits over this are listed, though they break no promise.
TARGET_S = 5
# Time for a fault to take hold, and for what was committed before it to arrive.
ONSET_S = 2
SAMPLE_S = 2
# The lab pays this much over each of 300 channels, within this long of a fault.
PROBE_MSAT = 1_000_000
PROBING_S = 1
ABANDON_S = 60

# When a wait began, when it ended, and how long it counts as.
Wait = tuple[float, float, float]


def nearly_all(waits: list[Wait]) -> Wait:
    """The wait within which 99% ended."""
    return sorted(waits, key=lambda wait: wait[2])[ceil(len(waits) * 0.99) - 1]


def within_limit(record: Record, waits: list[Wait]) -> Result:
    slow = [fault for fault in faults(record) if fault.sync_ms >= 400]
    result, worst = Result(), {False: 0.0, True: 0.0}
    for start, end, wait in waits:
        is_slow = any(fault.start < end and start < fault.end for fault in slow)
        worst[is_slow] = max(wait, worst[is_slow])
        said = f"{wait:.2f} s from {record.when(start)} to {record.when(end)}"
        result.expect(wait <= LIMIT_S, said, (start, end))
        if wait > TARGET_S:
            result.notes.append(said + ", on a 400 ms disk" * is_slow)
    middle = median(wait for _, _, wait in waits) if waits else 0
    result.figure = f"median {middle:.2f} s, worst {worst[False]:.2f} s"
    result.figure += f", or {worst[True]:.2f} s on 400 ms disks; {len(result.notes)} over 5 s"
    return result


def timed_faults(record: Record) -> list[Fault]:
    """Those of one moment share a clock."""
    struck = faults(record)
    return struck[:1] + [new for old, new in pairwise(struck) if new.start - old.start > 0.05]


def settlements(record: Record) -> list[float]:
    return sorted(htlc.ended for htlc in record.wire.incoming.values() if htlc.settled)


def first_payment_settles(record: Record) -> Result:
    settled = sorted((h.offered, h.ended) for h in record.wire.incoming.values() if h.settled)
    clock, waits = Clock(record), []
    for fault in timed_faults(record):
        end = inf
        for index in range(bisect_left(settled, (fault.start,)), len(settled)):
            if settled[index][0] > end:
                break
            end = min(end, settled[index][1])
        waits.append((fault.start, end, clock.between(fault.start, end)))
    return within_limit(record, waits)


def between_healthy_peers(record: Record) -> list[tuple[float, str, int, int]]:
    healthy = [is_healthy(channel) for channel in record.channels]
    payments = record.end["payments"]
    return sorted((at, name, a, b) for name, a, b, at in payments if healthy[a] and healthy[b])


def most_payments_pass(record: Record) -> Result:
    """99% of the payments that fall due just after the clock's start reach their receivers."""
    due, clock, allowed = between_healthy_peers(record), Clock(record), Allowances(record)

    def wait(start: float, at: float, name: str, *ends: int) -> Wait:
        forwards = record.wire.outgoing.get(name)
        end = inf if name in record.wire.incoming else at + ABANDON_S
        end = forwards[0].offered if forwards else end
        less = max(allowed.redialling(record.channels[i], start, end) for i in ends)
        return start, end, clock.between(start, end) - less

    waits = []
    for start in sorted({clock.next_start(fault.start) for fault in timed_faults(record)}):
        sample = due[bisect_left(due, (start,)) : bisect_left(due, (start + SAMPLE_S,))]
        if sample:
            waits.append(nearly_all([wait(start, *payment) for payment in sample]))
    return within_limit(record, waits)


def probes(record: Record) -> Iterator[tuple[float, int, int]]:
    """A payment that was never offered shows no amount, and may have been one."""
    for name, a, b, at in record.end["payments"]:
        incoming, outgoing = record.wire.incoming.get(name), record.wire.outgoing.get(name)
        if outgoing:
            is_probe = outgoing[0].msat == PROBE_MSAT
        else:
            is_probe = incoming is None or 0 <= incoming.msat - PROBE_MSAT < 2000
        if is_probe and all(at < healthy_until(record.channels[end], at) for end in (a, b)):
            yield at, a, b


def carriers(record: Record) -> Iterator[tuple[Htlc, Channel]]:
    """Each settled payment's incoming HTLC, with each channel that it shows to be working.

    A channel that the check has drained can forward nothing. A sibling's forward counts for it, if
    it too was reestablished on that connection.
    """
    drained = {h.channel: h.offered for paid in record.drained.values() for h in paid if h.settled}
    for name, _, to, _ in record.end["payments"]:
        if (incoming := record.wire.incoming.get(name)) and incoming.settled:
            named = record.channels[to]
            yield incoming, incoming.channel
            for out in record.wire.outgoing.get(name, []):
                yield incoming, out.channel
                if drained.get(named, inf) <= out.offered and out.link in named.links:
                    yield incoming, named


def most_channels_forward(record: Record) -> Result:
    """Over 99% of the channels that the lab tries at a fault, a new payment settles."""
    settled: dict[Channel, list[tuple[float, float]]] = defaultdict(list)
    for incoming, channel in carriers(record):
        settled[channel].append((incoming.ended, incoming.offered))
    for times in settled.values():
        times.sort()
    tried, clock, allowed = sorted(probes(record)), Clock(record), Allowances(record)

    def wait(start: float, channel: Channel) -> Wait:
        times = settled[channel]
        later = times[bisect_left(times, (start,)) :]
        end = next((ended for ended, offered in later if offered >= start), inf)
        end = min(end, max(start, healthy_until(channel, start)))
        less = allowed.round_trips(channel) + allowed.redialling(channel, start, end)
        return start, end, max(0, clock.between(start, end) - less)

    waits, whole, unsampled = [], [], 0
    for start in (fault.start for fault in timed_faults(record)):
        sample = tried[bisect_left(tried, (start,)) : bisect_left(tried, (start + PROBING_S,))]
        # The other end is only the sampled channel's partner, of the nearest class.
        ends = ((record.channels[a], record.channels[b]) for _, a, b in sample)
        channels = {max(pair, key=allowed.round_trips) for pair in ends}
        # Fewer are ordinary payments that happen to have the amount.
        if len(channels) >= min(100, len(record.channels) // 4):
            timed = [(wait(start, c), healthy_until(c, start)) for c in channels]
            # A peer that left first counts only if it had waited too long by then.
            each = [it for it, left in timed if it[1] < left or it[2] > LIMIT_S]
            # Peers that come and go must not water down the share of the others.
            steady = [it for it, left in timed if left == inf]
            judged = [nearly_all(group) for group in (each, steady) if group]
            waits.append(max(judged, key=lambda it: it[2]))
            whole.append(nearly_all([(a, b, clock.between(a, b)) for a, b, _ in each])[2])
        else:
            unsampled += 1
    result = within_limit(record, waits)
    result.figure += f"; {unsampled} faults had no sample"
    if whole:
        result.figure += (
            f"; with no allowance, median {median(whole):.2f} s, worst {max(whole):.2f} s"
        )
    return result


def never_stalls(record: Record) -> Result:
    """Each fault's case is the longest gap that ends before the next one starts."""
    (first, last), clock = record.start["load"], Clock(record)
    times = [first, *(at for at in settlements(record) if at > first)]
    times += [inf] if times[-1] < last else []
    starts, longest = [fault.start for fault in timed_faults(record)], dict[int, Wait]()
    for start, end in pairwise(times):
        if start < last and end - start > 0.001:
            case, gap = bisect_left(starts, end), (start, end, clock.between(start, end))
            longest[case] = max(longest.get(case, gap), gap, key=lambda wait: wait[2])
    return within_limit(record, list(longest.values()))


def seconds(record: Record) -> Counter[str]:
    """What each second of the load was. This load never leaves the node idle."""
    first, last = record.start["load"]
    served = {int(at - first) for at in settlements(record) if at >= first}
    excuses = {it.value: Clock(record, it) for it in (Service.NO_MAJORITY, Service.UNVOUCHED)}
    counts = Counter({"served": 0, **dict.fromkeys(excuses, 0), "missed": 0})
    for second in range(round(last - first)):
        span = first + second, first + second + 1
        excuse = (name for name, clock in excuses.items() if clock.between(*span) > 0.5)
        counts["served" if second in served else next(excuse, "missed")] += 1
    return counts


def refuses_without_quorum(record: Record) -> Result:
    steady = (channel for channel in record.channels if channel.facts["steady"])
    promises = sorted(record.left(*promise) for channel in steady for promise in channel.promises)
    answers = [call for what in ("fees", "set fee", "address") for call in record.answered(what)]
    result = Result()
    for lost, end in spans(record, lambda stretch: not stretch.may_have_quorum):
        if (start := lost + ONSET_S) < end:
            sent = bisect_left(promises, end) - bisect_left(promises, start)
            answered = sum(start < call.start and call.end < end for call in answers)
            result.expect(
                sent + answered == 0,
                f"with no quorum from {record.when(lost)} to {record.when(end)}: "
                f"{sent} new signatures and secrets, and {answered} answers",
            )
    return result
