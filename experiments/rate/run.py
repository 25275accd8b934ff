#!/usr/bin/env python3
"""Runs the mix of `capacity.toml` at other rates, and prints a line for each case.

usage: run.py LAB PICKET CASE...

rate:N[:DOWN]  N a second for 24 s, on two cores for each host, with so many standbys killed
overload:N     the same for 50 s, and the active is killed after 35
lifted:N       as `rate` with the limits lifted, since 0.6.0 cannot name the wallet for a peak
hot:N          N dust payments a second into one channel, on all cores, with the limits lifted
capacity       the file itself, on all cores

The others have the shipped limits. Each case first idles, since a start counts as an outage.
"""

import json
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

SOURCE = (Path(__file__).parents[2] / "workloads/capacity.toml").read_text()
PEERS = SOURCE[SOURCE.index("[[peers]]") : SOURCE.index("[[phases]]")]
MIX = SOURCE[SOURCE.index("[popularity]") : SOURCE.index("[expect]")]
SAFETY = SOURCE[SOURCE.index("[expect]") : SOURCE.index("complete_share")]
HOT = """[popularity]
hot_set = { side = "out", share = 1, channels = 1, class = "hub" }
[payments]
amount_sat = { fixed = 100 }
fail_share = 0.3
probe_share = 0.15
"""
FIGURES = {
    "done": "completed_per_s",
    "p50": "through_p50_ms",
    "p99": "through_p99_ms",
    "refused": "failed_by_node",
    "resume": "resume_p99_s",
    "cpu": "node_cpu_ms_per_attempt",
}


def workload(kind: str, rate: int = 0, down: int = 0) -> str:
    if kind == "capacity":
        return "default_limits = true\n" + SOURCE
    seconds = {"rate": 24, "lifted": 24, "overload": 50, "hot": 14}[kind]
    text = f'name = "{kind}"\nabout = "{rate} a second"\ntier = "headroom"\nseed = 23\n'
    text += f"warm_up_s = {tomllib.loads(SOURCE)['warm_up_s']}\n"
    text += f"duration_s = {seconds}\ndrain_s = {90 if kind == 'overload' else 30}\n"
    text += "" if kind in ("hot", "lifted") else "default_limits = true\n"
    text += "" if kind == "hot" else "[hosts]\ncores = 2\n"
    text += PEERS + f"[[phases]]\nuntil_s = 4\nrate_per_s = 400\nramp_to_per_s = {rate}\n"
    text += f"[[phases]]\nuntil_s = {seconds}\nrate_per_s = {rate}\n"
    text += HOT if kind == "hot" else MIX
    text += '[[faults]]\nat_s = 1\ntarget = "standby"\naction = "kill"\n' * down
    if kind == "overload":
        text += '[[faults]]\nat_s = 35\ntarget = "active"\naction = "kill"\nfor_s = 5\n'
    return text + SAFETY


def main(lab: str, picket: str, *cases: str) -> None:
    for case in cases:
        kind, *numbers = case.split(":")
        with tempfile.TemporaryDirectory() as folder:
            file, written = Path(folder, "workload.toml"), Path(folder, "report.json")
            file.write_text(workload(kind, *map(int, numbers)))
            command = [lab, "run", str(file), "--picket", picket, "--report", str(written)]
            subprocess.run(command, capture_output=True, check=False)
            report = json.loads(written.read_text())
        values = {name: report["measured"][key] for name, key in FIGURES.items()}
        figures = (f"{name}={value:.4g}" for name, value in values.items() if value is not None)
        reasons = (reason[:45] for reason in report["reasons"])
        print(case, report["verdict"], *figures, *reasons, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
