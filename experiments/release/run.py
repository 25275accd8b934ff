#!/usr/bin/env python3
"""Runs workload files as they are, and prints a line for each, with one figure for each fault.

usage: run.py LAB FILE...

The node is the `picket` beside LAB. Keys that an earlier release's report lacks are left out.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

SAFETY = """revoked_broadcasts conflicting_signatures invalid_signatures superseded_messages
uncommitted_messages accepted_lost balance_mismatches honest_channels_closed""".split()
FIGURES = {
    "p50": "through_p50_ms",
    "p99": "through_p99_ms",
    "cpu": "node_cpu_ms_per_attempt",
    "rss": "node_rss_mb",
    "refused": "failed_by_node",
    "takeovers": "takeovers",
    "ended": "connections_ended_share",
    "protected": "protected_after_s",
    "elsewhere": "outage_elsewhere_p50_s",
}
OF_A_FAULT = {
    "first": ["first_forward_s"],
    "resume": ["resume_s", "less_allowance", "p99"],
    "wait50": ["added_wait_s", "p50"],
    "wait99": ["added_wait_s", "p99"],
}


def at(value: Any, path: list[str]) -> str:
    for key in path:
        value = value.get(key) if isinstance(value, dict) else None
    return f"{value:.4g}" if isinstance(value, (int, float)) else "-"


def line(report: dict[str, Any]) -> str:
    measured, faults = report.get("measured") or {}, report.get("faults") or []
    words = [report["verdict"], f"unsafe={sum(measured.get(key) or 0 for key in SAFETY):g}"]
    words += [f"{name}={at(measured, [key])}" for name, key in FIGURES.items()]
    for name, path in OF_A_FAULT.items():
        words.append(f"{name}={','.join(at(fault, path) for fault in faults) or '-'}")
    words += [reason[:40] for reason in report["reasons"]]
    return " ".join(word for word in words if not word.endswith("=-"))


def main(lab: str, *files: str) -> None:
    for file in files:
        with tempfile.TemporaryDirectory() as folder:
            written = Path(folder, "report.json")
            command = [lab, "run", file, "--report", str(written)]
            subprocess.run(command, capture_output=True, check=False)
            print(Path(file).stem, line(json.loads(written.read_text())), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
