"""Works out from the faults alone when service is due, by docs/internals/promises.md."""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum
from itertools import accumulate, pairwise
from math import inf

from record import Json, Record

HOSTS = {1, 2, 3}
ARBITERS = {4, 5}
FORGETS = {"wipe_disk", "old_disk", "damage"}
RESTARTS = {"kill", "power_loss", "reboot", *FORGETS}
STOPS = {"freeze", *RESTARTS}
RECOVERY_S = 2
PACT_POSSIBLE_S = 50
PACT_DUE_S = 60
# Unless its record says when a rebooted host was off, it may work on for this long.
SHUTDOWN_S = 7

Span = tuple[float, float]


@dataclass(frozen=True)
class Fault:
    start: float
    end: float
    action: str
    cut_from: str | None
    instances: set[int]
    members: set[int]
    in_force: float = 0
    sync_ms: float = 0

    @classmethod
    def of(cls, struck: Json) -> "Fault":
        asked, hosts, start = struck["asked"], set(struck["hosts"]), struck["start"]
        target = asked["target"] if isinstance(asked["target"], str) else min(asked["target"])
        is_reboot = asked["action"] == "reboot"
        is_store = target.startswith(("store", "member")) and not is_reboot
        members = hosts if is_store or is_reboot or target.endswith("host") else set()
        in_force = struck.get("off", start + SHUTDOWN_S) if is_reboot else start
        whom = set() if is_store else hosts, members
        # Service stays due while packets are lost at random.
        what = asked["action"], asked["from"] if asked["action"] == "partition" else None
        return cls(start, struck["end"], *what, *whom, in_force, asked.get("sync_ms", 0))

    @property
    def lost_members(self) -> set[int]:
        is_lost = self.action in STOPS or self.cut_from in ("cluster", "all")
        return self.members if is_lost else set()

    @property
    def lost_instances(self) -> set[int]:
        return self.instances if self.action in STOPS or self.cut_from else set()

    @property
    def silenced(self) -> set[int]:
        """The instances whose connections to peers stop answering with no close."""
        is_silent = self.action in ("freeze", "power_loss") or self.cut_from in ("peers", "all")
        return self.instances if is_silent else set()

    @property
    def may_move_the_node(self) -> bool:
        """Neither a store that only stalls nor a wall clock may."""
        is_stall = self.action == "slow_disk" or (not self.instances and self.action == "freeze")
        return not is_stall and self.action != "clock_step"


class Service(Enum):
    DUE = "due"
    NO_MAJORITY = "without a majority"
    UNVOUCHED = "unvouched"


@dataclass(frozen=True)
class Stretch:
    """A time in which nothing changes."""

    start: float
    end: float
    faults: int
    may_have_quorum: bool  # Whether enough members may still be working together.
    doubted: frozenset[int]
    service: Service


@dataclass
class Members:
    """Which members are down, and which of them are not recovered."""

    everyone: set[int]
    calm_since: float = -inf
    down_since: dict[int, float] = field(default_factory=dict)
    unvouched: set[int] = field(default_factory=set)
    left_out: set[int] = field(default_factory=set)
    partners: dict[int, set[int]] = field(default_factory=dict)  # Each must stay up, to vouch.

    @property
    def doubted(self) -> frozenset[int]:
        return frozenset(self.unvouched | self.left_out)

    @property
    def quorum(self) -> int:
        return len(self.everyone) // 2 + 1

    @property
    def up(self) -> set[int]:
        return self.everyone - self.down_since.keys()

    def stop(self, fault: Fault) -> None:
        parent_vouches = fault.action == "kill" and not fault.instances
        for member in fault.members if fault.action in RESTARTS and not parent_vouches else ():
            up = self.up
            is_bare = len(up) == self.quorum and member in up and not up & self.doubted
            missing_s = fault.start - max(self.down_since.values(), default=fault.start)
            if is_bare and (fault.action == "reboot" or missing_s >= PACT_DUE_S):
                self.partners[member] = up - {member}
            else:
                self.unvouched.add(member)

    def enter(self, at: float, begun: list[Fault], down: set[int]) -> None:
        can_recover = not self.down_since or len(self.up - self.doubted) >= self.quorum
        if can_recover and self.calm_since + RECOVERY_S <= at:
            self.unvouched, self.left_out = self.unvouched - self.up, self.left_out - self.up
        for fault in begun:
            self.stop(fault)
        self.unvouched |= {member for member, others in self.partners.items() if others & down}
        self.partners = {m: others for m, others in self.partners.items() if m in down}
        if down != self.down_since.keys():
            self.calm_since = at
        self.down_since = {member: self.down_since.get(member, at) for member in down}
        if len(self.up) == self.quorum and max(self.down_since.values()) + PACT_POSSIBLE_S <= at:
            self.left_out |= down


def faults(record: Record) -> list[Fault]:
    steps = [
        Fault(call.start, call.end, what, None, {call.asked}, set())
        for what in ("upgrade", "handover")
        for call in record.calls[what]
    ]
    steps += [
        Fault(call.start, call.end, "reboot", None, HOSTS & {*call.asked}, {*call.asked}, call.end)
        for call in record.calls["change"]
        if call.answer == "replace"
    ]
    return sorted([*map(Fault.of, record.end["faults"]), *steps], key=lambda fault: fault.start)


def stretches(
    struck: list[Fault], first: float, last: float, everyone: set[int] = HOSTS
) -> list[Stretch]:
    moments = {
        at
        for f in struck
        for at in (f.start, f.in_force, f.start + PACT_POSSIBLE_S, f.end, f.end + RECOVERY_S)
    }
    result, members = [], Members(everyone)
    for start, end in pairwise([first, *sorted(at for at in moments if first < at < last), last]):
        current = [fault for fault in struck if fault.start <= start < fault.end]
        up = everyone.difference(*(fault.lost_members for fault in current))
        voters = everyone.difference(*(f.lost_members for f in current if f.in_force <= start))
        instances = HOSTS.difference(*(fault.lost_instances for fault in current))
        members.enter(start, [fault for fault in current if fault.start == start], everyone - up)
        service = Service.DUE
        if len(up) < members.quorum or not instances:
            service = Service.NO_MAJORITY
        elif up != everyone and len(up - members.doubted) < members.quorum:
            service = Service.UNVOUCHED
        may_work = len(voters) >= members.quorum
        result.append(Stretch(start, end, len(current), may_work, members.doubted, service))
    return result


def spans(record: Record, holds: Callable[[Stretch], bool]) -> list[Span]:
    joined: list[Span] = []
    first, last = record.start["load"]
    has_arbiters = record.start["workload"].get("hosts", {}).get("arbiters")
    everyone = HOSTS | ARBITERS if has_arbiters else HOSTS
    for stretch in filter(holds, stretches(faults(record), first, last, everyone)):
        start = joined.pop()[0] if joined and joined[-1][1] == stretch.start else stretch.start
        joined.append((start, stretch.end))
    return joined


class Clock:
    """Runs only in one state of the service. After the load, service is always due."""

    def __init__(self, record: Record, service: Service = Service.DUE) -> None:
        self.spans = spans(record, lambda stretch: stretch.service is service)
        if service is Service.DUE:
            self.spans.append((record.start["load"][1], inf))
        self.before = [0.0, *accumulate(end - start for start, end in self.spans)]

    def reading(self, at: float) -> float:
        if (index := bisect_right(self.spans, (at, inf)) - 1) < 0:
            return 0
        start, end = self.spans[index]
        return self.before[index] + min(at, end) - start

    def between(self, start: float, end: float) -> float:
        return self.reading(end) - self.reading(start)

    def next_start(self, at: float) -> float:
        return next(max(at, start) for start, end in self.spans if at < end)
