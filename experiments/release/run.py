#!/usr/bin/env python3
"""Runs workload files as they are, and prints a line for each, with the figures of its worst fault.

usage: run.py LAB PICKET FILE...
"""

import json
import math
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

SAFETY = """revoked_broadcasts conflicting_signatures invalid_signatures conflicting_segments
superseded_messages uncommitted_messages accepted_lost balance_mismatches
honest_channels_closed""".split()
OF_THE_RUN = {
    "through50": "through_p50_ms",
    "through99": "through_p99_ms",
    "cpu": "node_cpu_ms_per_attempt",
    "rss": "node_rss_mb",
    "failed": "failed_by_node",
    "over10": "payments_over_10_s",
}
OF_A_FAULT = {
    "first": ["first_forward_s"],
    "payments50": ["payments_added_wait_s", "p50"],
    "payments99": ["payments_added_wait_s", "p99"],
    "channels50": ["added_wait_s", "p50"],
    "channels99": ["added_wait_s", "p99"],
    "ended": ["connections_ended"],
}


def at(value: Any, path: list[str]) -> float:
    """A report has no number for an endless wait."""
    for key in path:
        value = value[key]
    return math.inf if value is None else float(value)


def line(report: dict[str, Any]) -> str:
    measured, faults = report["measured"], report["faults"]
    figures = {"unsafe": sum(measured[key] or 0 for key in SAFETY)}
    figures |= {name: measured[key] for name, key in OF_THE_RUN.items()}
    for name, path in OF_A_FAULT.items():
        figures[name] = max((at(fault, path) for fault in faults), default=None)
    words = [f"{name}={value:.5g}" for name, value in figures.items() if value is not None]
    return " ".join([report["verdict"], *words, *(reason[:40] for reason in report["reasons"])])


def main(lab: str, picket: str, *files: str) -> None:
    for file in files:
        with tempfile.TemporaryDirectory() as folder:
            written = Path(folder, "report.json")
            command = [lab, "run", file, "--picket", picket, "--report", str(written)]
            subprocess.run(command, capture_output=True, check=False)
            print(Path(file).stem, line(json.loads(written.read_text())), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
