"""Works out from the faults alone when the node must serve, and when it must not."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise

from record import Json, Record

HOSTS = {1, 2, 3}
STOPS = {"kill", "freeze", "power_loss", "wipe_disk", "old_disk"}
# A restarted disk is vouched for once all three members have run together for this long.
VOUCHING_S = 5

Span = tuple[float, float]


@dataclass(frozen=True)
class Fault:
    start: float
    end: float
    action: str
    cut_from: str | None
    instances: set[int]
    members: set[int]

    @classmethod
    def of(cls, struck: Json) -> "Fault":
        asked, hosts = struck["asked"], set(struck["hosts"])
        target = asked["target"] if isinstance(asked["target"], str) else min(asked["target"])
        is_store = target.startswith(("store", "member"))
        members = hosts if is_store or target.endswith("host") else set()
        span = struck["start"], struck["end"]
        return cls(*span, asked["action"], asked.get("from"), set() if is_store else hosts, members)

    @property
    def lost_members(self) -> set[int]:
        is_lost = self.action in STOPS or self.cut_from in ("cluster", "all")
        return self.members if is_lost else set()

    @property
    def lost_instances(self) -> set[int]:
        return self.instances if self.action in STOPS or self.cut_from else set()

    @property
    def may_move_the_node(self) -> bool:
        """Neither a store that only stalls nor a wall clock may."""
        is_stall = not self.instances and self.action in ("freeze", "slow_disk")
        return not is_stall and self.action != "clock_step"

    @property
    def doubted_members(self) -> set[int]:
        """Those whose disk forgot, or whose supervisor was not there to see that it did not."""
        is_whole_host = self.action == "kill" and bool(self.instances)
        is_doubt = is_whole_host or self.action in ("power_loss", "wipe_disk", "old_disk")
        return self.members if is_doubt else set()


@dataclass(frozen=True)
class Stretch:
    """A time in which no fault starts or ends."""

    start: float
    end: float
    faults: int
    members: int
    is_available: bool


def faults(record: Record) -> list[Fault]:
    steps = [
        Fault(call.start, call.end, what, None, {call.asked}, set())
        for what in ("upgrade", "handover")
        for call in record.calls[what]
    ]
    return sorted([*map(Fault.of, record.end["faults"]), *steps], key=lambda fault: fault.start)


def stretches(record: Record) -> list[Stretch]:
    struck, (first, last) = faults(record), record.start["load"]
    moments = {at for f in struck for at in (f.start, f.end, f.end + VOUCHING_S)}
    doubted: set[int] = set()
    result, whole_since = [], first
    for start, end in pairwise([first, *sorted(at for at in moments if first < at < last), last]):
        current = [fault for fault in struck if fault.start <= start < fault.end]
        members = HOSTS.difference(*(fault.lost_members for fault in current))
        instances = HOSTS.difference(*(fault.lost_instances for fault in current))
        if whole_since + VOUCHING_S <= start:
            doubted = set()
        doubted = doubted.union(*(fault.doubted_members for fault in current))
        if members != HOSTS:
            whole_since = end
        has_majority = members == HOSTS or len(members - doubted) == 2
        result.append(
            Stretch(start, end, len(current), len(members), has_majority and bool(instances))
        )
    return result


def spans(record: Record, holds: Callable[[Stretch], bool]) -> list[Span]:
    joined: list[Span] = []
    for stretch in filter(holds, stretches(record)):
        start = joined.pop()[0] if joined and joined[-1][1] == stretch.start else stretch.start
        joined.append((start, stretch.end))
    return joined
