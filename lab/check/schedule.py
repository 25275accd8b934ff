"""Turns a seed's faults into a schedule for separate machines, with a host for each role."""

import random
import tomllib
from collections.abc import Iterator

import plan
from availability import HOSTS, STOPS
from record import Json
from service import LIMIT_S

# A handover comes this long before the fault whose role it settles, so that the store follows.
STEERING_S = 4.0
# The hosts' time starts a little after the load's, and no fault may reach into the drain.
MARGIN_S = 10
CASE_STARTS_S = (120, 1400)
ACTIVE_ROLES = ("active", "active_host", "store_leader")


def fault(at_s: float, action: str, target: str, host: int, **details: float) -> Json:
    return {"at_s": round(at_s, 2), "action": action, "target": target, "hosts": [host], **details}


def steer(at_s: float, host: int) -> Json:
    """A handover that is left out if the host is active already."""
    return fault(at_s, "handover", "instance", host, steers=True)


def rolling_upgrade() -> list[Json]:
    """The active goes last. Midway, a new host takes over, and then an old one."""
    return [
        steer(1, 3),
        fault(5, "upgrade", "instance", 1),
        fault(18, "handover", "instance", 1),
        fault(24, "handover", "instance", 3),
        fault(30, "upgrade", "instance", 2),
        fault(43, "upgrade", "instance", 3),
    ]


def two_voters(at_s: float) -> list[Json]:
    """After 44 s with no quorum, a voter loses power while a wiped member is being replaced.

    The slow disk keeps that member a learner until then.
    """
    return [
        steer(at_s - STEERING_S, 1),
        fault(at_s, "power_loss", "host", 1, for_s=44),
        fault(at_s + 0.5, "wipe_disk", "host", 2, for_s=43.5),
        fault(at_s + 43, "slow_disk", "host", 2, for_s=6, sync_ms=400),
        fault(at_s + 49.2, "power_loss", "host", 3, for_s=5),
    ]


def cold_quorum(at_s: float) -> list[Json]:
    """After 40 s, the quorum returns with a restarted member and one that is 8 s behind it."""
    return [
        steer(at_s - STEERING_S, 1),
        fault(at_s, "power_loss", "host", 2, for_s=12),
        fault(at_s + 8, "power_loss", "host", 1, for_s=40),
        fault(at_s + 47.7, "wipe_disk", "host", 3, for_s=0.5),
    ]


def end(entry: Json) -> float:
    return float(entry["at_s"] + entry.get("for_s", 0))


def forgets(entry: Json) -> bool:
    return entry["action"] in ("wipe_disk", "old_disk")


def struck_at(at_s: float, entries: list[Json]) -> set[int]:
    """The hosts that a fault stops or cuts off, in whole or in part."""
    harmful = (e for e in entries if e["action"] in (*STOPS, "partition"))
    return {host for e in harmful if e["at_s"] <= at_s < end(e) for host in e["hosts"]}


def stops_a_clock(at_s: float, entries: list[Json]) -> bool:
    """Whether a handover now would cut short a wait that the check is timing."""
    since = at_s - LIMIT_S - 0.5
    moments = [since, *(e["at_s"] for e in entries if e["at_s"] > since)]
    return len(moments) > 1 or len(struck_at(since, entries)) > 1


def placed(drawn: list[Json], rng: random.Random) -> list[Json]:
    """Guesses who is active, and makes the guess true by a handover wherever there is time."""
    entries: list[Json] = []
    active = min(HOSTS)
    for asked in drawn:
        at_s, role, action = asked["at_s"], asked["target"], asked["action"]
        before = at_s - STEERING_S
        well = HOSTS - struck_at(before, entries) - struck_at(at_s, entries)
        if active not in well and well:
            active = rng.choice(sorted(well))
        if active in well and role in ACTIVE_ROLES and not stops_a_clock(before, entries):
            entries.append(steer(before, active))
        other = rng.choice(sorted(well - {active} or HOSTS - {active}))
        if action == "handover":
            active = other
        hosts = [active] if role in ACTIVE_ROLES else [other]
        if role == "store_majority":
            hosts = sorted([active, other])
        target = "member" if role.startswith("store") else "instance"
        if role == "active_host" or action in ("power_loss", "slow_disk", "clock_step"):
            target = "host"
        entries.append(asked | {"role": role, "target": target, "hosts": hosts})
        if active in hosts and target != "member" and action in (*STOPS, "partition"):
            active = rng.choice(sorted(well - {*hosts} or HOSTS - {*hosts}))
    return entries


def clear_of(case: list[Json], entries: list[Json]) -> Iterator[Json]:
    """Leaves a case a quiet start, time to be judged, and the only disk that forgets."""
    first, last = case[0]["at_s"] - LIMIT_S, max(map(end, case)) + 2 * LIMIT_S
    wipe = next(filter(forgets, case))
    for entry in entries:
        is_near = abs(entry["at_s"] - wipe["at_s"]) < plan.FORGETTING_GAP_S + wipe["for_s"]
        if not (first < end(entry) and entry["at_s"] < last or forgets(entry) and is_near):
            yield entry


def draw(seed: int, seconds: int) -> list[Json]:
    drawn = tomllib.loads(plan.workload(seed, seconds, with_faults=True)).get("faults", [])
    last = seconds - MARGIN_S
    entries = [e for e in placed(drawn, random.Random(seed)) if end(e) < last]
    for make, at_s in zip((two_voters, cold_quorum), CASE_STARTS_S, strict=True):
        case = make(at_s)
        if max(map(end, case)) + LIMIT_S < last:
            entries = [*clear_of(case, entries), *case]
    return sorted([*rolling_upgrade(), *entries], key=lambda entry: entry["at_s"])
