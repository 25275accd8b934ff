"""Draws the faults for separate machines. Each that can stop a member names its host."""

import random
from collections.abc import Iterator

import plan
from availability import FORGETS, HOSTS, Fault, stretches
from record import Json
from service import LIMIT_S

# A handover comes this long before a fault that is meant for the active's host.
STEERING_S = 3.0
# The hosts' time starts a little after the load's, and no fault may reach into the drain.
MARGIN_S = 20
# Power is cut and disks are slowed from outside the machine.
OUTSIDE = ["power_loss"] * 4 + ["slow_disk"]
INSIDE = [action for action in plan.DECK if action not in OUTSIDE] + ["damage", "kill"]
INSIDE += plan.LOSSY_TARGETS
OUTSIDE_GAP_S = 19
INSIDE_GAP_S = 10


def fault(at_s: float, action: str, target: str, *hosts: int, **details: float | str) -> Json:
    entry = {"at_s": round(at_s, 2), "action": action, "target": target, "hosts": sorted(hosts)}
    return entry | details


def steer(at_s: float, host: int) -> Json:
    """A handover that is left out if the host is active already."""
    return fault(at_s, "handover", "instance", host, only_if="standby")


def on_active(at_s: float, action: str, **details: float | str) -> Json:
    return fault(at_s, action, "instance", *HOSTS, only_if="active", **details)


def rolling_upgrade() -> list[Json]:
    """The active goes last. Midway, a new host takes over, and then an old one."""
    return [
        steer(22, 3),
        fault(26, "upgrade", "instance", 1),
        fault(33, "handover", "instance", 1),
        fault(38, "handover", "instance", 3),
        fault(43, "upgrade", "instance", 2),
        fault(50, "upgrade", "instance", 3),
    ]


def host_gone(at_s: float) -> list[Json]:
    """The active's host never returns. The others restart, and a new machine replaces it."""
    return [
        steer(at_s - STEERING_S, 1),
        fault(at_s, "power_loss", "host", 1, for_s=125),
        fault(at_s + 10, "reboot", "host", 2, for_s=5),
        fault(at_s + 27, "kill", "member", 3, for_s=1),
        on_active(at_s + 40, "kill", for_s=3),
        fault(at_s + 65, "power_loss", "host", 2, for_s=4),
        fault(at_s + 85, "power_loss", "host", 3, for_s=4),
        fault(at_s + 105, "reboot", "host", 3, for_s=4),
        fault(at_s + 120, "wipe_disk", "host", 1, for_s=5),
    ]


def uplink(at_s: float) -> list[Json]:
    """The site loses its peers and chain for 30 s. Then the active's host does, every 2 s."""
    cut = {"from": "peers", "direction": "both"}
    return [
        fault(at_s, "partition", "host", *HOSTS, for_s=30, **cut),
        steer(at_s + 45, 2),
        *(fault(at_s + 50 + 2 * i, "partition", "host", 2, for_s=1.4, **cut) for i in range(8)),
    ]


def two_voters(at_s: float) -> list[Json]:
    """After 44 s with no quorum, a host loses power while a wiped member refills a slow disk."""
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


def slow_quorum(at_s: float) -> list[Json]:
    """The active's host loses power while both other disks are slow."""
    return [
        steer(at_s - STEERING_S, 2),
        fault(at_s, "slow_disk", "host", 1, 3, for_s=20, sync_ms=400),
        fault(at_s + 5, "power_loss", "host", 2, for_s=15),
    ]


def slow_start(at_s: float) -> list[Json]:
    """Two hosts lose power, and start again on slow disks."""
    return [
        fault(at_s, "slow_disk", "host", 1, 2, for_s=45, sync_ms=400),
        fault(at_s + 8, "power_loss", "host", 2, for_s=4),
        fault(at_s + 9, "power_loss", "host", 1, for_s=5),
    ]


def damaged_files(at_s: float) -> list[Json]:
    """Bits flip in a member's files and then in a standby's, and each is needed soon after."""
    return [
        steer(at_s - STEERING_S, 1),
        fault(at_s, "damage", "member", 2, for_s=2),
        fault(at_s + 4, "damage", "instance", 3, for_s=2),
        fault(at_s + 12, "kill", "host", 1, for_s=8),
    ]


CASES = {
    host_gone: 130,
    damaged_files: 310,
    uplink: 400,
    slow_quorum: 600,
    slow_start: 680,
    two_voters: 760,
    cold_quorum: 980,
}


def end(entry: Json) -> float:
    return float(entry["at_s"] + entry.get("for_s", 0))


def forgets(entry: Json) -> bool:
    return entry["action"] in FORGETS


def placed(asked: Json, rng: random.Random) -> Iterator[Json]:
    """A fault of the active instance alone finds it when it strikes."""
    at_s, role, action = asked.pop("at_s"), asked.pop("target"), asked.pop("action")
    hosts = rng.sample(sorted(HOSTS), 2 if role == "store_majority" else 1)
    target = "member" if role.startswith("store") else "instance"
    if role.endswith("host") or action in ("power_loss", "slow_disk", "clock_step", "reboot"):
        target = "host"
    if action == "handover":
        yield steer(at_s, hosts[0])
    elif role == "active" and target == "instance" and action not in FORGETS:
        yield on_active(at_s, action, **asked)
    else:
        if role in ("active", "active_host", "store_leader"):
            yield steer(at_s - STEERING_S, hosts[0])
        yield fault(at_s, action, target, *hosts, **asked)


def drawn(seed: int | str, seconds: int, deck: list[str], gap_s: float) -> list[Json]:
    rng = random.Random(seed)
    return [e for asked in plan.faults(seconds, rng, deck, gap_s) for e in placed(asked, rng)]


def one_at_a_time(entries: list[Json]) -> Iterator[Json]:
    """A host has one power switch and one disk."""
    free: dict[tuple[str, int], float] = {}
    for entry in entries:
        means = [(entry["action"], host) for host in entry["hosts"] if entry["action"] in OUTSIDE]
        if all(free.get(one, 0) < entry["at_s"] for one in means):
            free |= dict.fromkeys(means, end(entry) + 3)
            yield entry


def is_clear_of(case: list[Json], entry: Json) -> bool:
    """A case has a quiet start, and time to be judged."""
    first, last = case[0]["at_s"] - 5, max(map(end, case)) + LIMIT_S
    return not (first <= end(entry) and entry["at_s"] <= last)


def within_promises(entries: list[Json], seconds: int) -> list[Json]:
    """Drops each disk that would forget before the last one that did has recovered."""
    planned = [
        {"asked": e, "hosts": e["hosts"], "start": e["at_s"], "end": end(e)} for e in entries
    ]
    # Two seconds may not be enough to refill a disk, and strikes can be late.
    struck = [Fault.of(fault | {"end": fault["end"] + 3}) for fault in planned]
    calm = [s.start for s in stretches(struck, 0, seconds) if not s.doubted]
    kept, last = [], None
    for entry in entries:
        if forgets(entry) and entry["target"] != "instance":
            if last and not any(end(last) < at < entry["at_s"] for at in calm):
                continue
            last = entry
        kept.append(entry)
    return kept


def draw(seed: int, seconds: int, power_seed: int) -> list[Json]:
    """Clusters with one `power_seed` lose power, and have slow disks, at the same times."""
    entries = drawn(seed, seconds, INSIDE, INSIDE_GAP_S)
    entries += one_at_a_time(drawn(f"power {power_seed}", seconds, OUTSIDE, OUTSIDE_GAP_S))
    last = seconds - MARGIN_S
    entries = [entry for entry in entries if end(entry) < last]
    for case in (make(at_s) for make, at_s in CASES.items()):
        if max(map(end, case)) < last:
            entries = [entry for entry in entries if is_clear_of(case, entry)] + case
    entries += rolling_upgrade()
    return within_promises(sorted(entries, key=lambda entry: entry["at_s"]), seconds)


def fault_log(entries: list[Json], zero: float) -> str:
    """Has the lab try 300 channels just after each fault. It need not know what the fault is."""
    table = '[[faults]]\nat_s = {}\ntarget = {{ instance = 1 }}\naction = "handover"\n'
    return "".join(table.format(zero + at_s + 0.2) for at_s in sorted({e["at_s"] for e in entries}))
