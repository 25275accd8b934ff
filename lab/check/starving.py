"""Measures when the machine kept the hosts or the lab waiting for a processor.

A late answer from such a time shows nothing about the node, either way.
"""

import os
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from record import Record

SAMPLE_S = 0.5
# A lease is lost in a stall of about this share of a sample.
MOST_WAITED = 0.4
# What piles up in a stall is served afterwards.
BACKLOG_S = 5
FIELD_OF_STEAL = 8


def threads(folder: Path) -> dict[str, float]:
    """How long each thread that has `folder` among its arguments was ready and did not run."""
    waited = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_bytes()
            if b"picket" in words.partition(b"\0")[0] and bytes(folder) in words:
                for task in (process / "task").iterdir():
                    waited[task.name] = int((task / "schedstat").read_text().split()[1]) / 1e9
    return waited


def stolen() -> dict[str, float]:
    """How long a hypervisor has withheld each processor that this run may use."""
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines()[1:])
    tick, ours = os.sysconf("SC_CLK_TCK"), {f"cpu{core}" for core in os.sched_getaffinity(0)}
    return {row[0]: int(row[FIELD_OF_STEAL]) / tick for row in rows if row[0] in ours}


@dataclass
class Meter:
    folder: Path
    last: dict[str, float] = field(default_factory=dict)

    def longest_wait(self) -> float:
        """Of any thread or processor, since the last call."""
        before, self.last = self.last, threads(self.folder) | stolen()
        return max((self.last[it] - before[it] for it in self.last if it in before), default=0)


def spans(record: Record) -> list[tuple[float, float]]:
    samples = record.calls["waited"]
    return [(it.start, it.end) for it in samples if it.answer > MOST_WAITED * (it.end - it.start)]


def overlaps(starved: list[tuple[float, float]], start: float, end: float) -> bool:
    return any(first <= end and start <= last + BACKLOG_S for first, last in starved)
