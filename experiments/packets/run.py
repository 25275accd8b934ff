#!/usr/bin/env python3
"""Runs `zones.toml` without faults, and prints what the packet path costs for each attempt.

usage: run.py LAB PICKET RATE [SCALE]

With `switches.patch`, PICKET_WITHOUT takes the letters of the parts to leave out.
"""

import json
import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

FROM_S, UNTIL_S = 6, 20
SOURCE = (Path(__file__).parents[2] / "workloads/zones.toml").read_text()


def workload(rate: str) -> str:
    text = re.sub(r"(duration|until)_s = 100", rf"\1_s = {UNTIL_S + 1}", SOURCE)
    text = text.replace("rate_per_s = 400", f"rate_per_s = {rate}")
    safety = text[text.index("[expect]") : text.index("failed_by_node")]
    return text[: text.index("[[faults]]")] + safety + "outage_p50_s = 1\n"


def family(root: int) -> list[Path]:
    listed = subprocess.check_output(["ps", "-eo", "pid=,ppid="], text=True).splitlines()
    pairs, pids = [[int(it) for it in line.split()] for line in listed], [root]
    for parent in pids:
        pids += [pid for pid, its_parent in pairs if its_parent == parent]
    return [thread for pid in pids for thread in Path(f"/proc/{pid}/task").glob("*")]


def counters(lab: int) -> Counter[str]:
    found: Counter[str] = Counter()
    for thread in family(lab):
        name = (thread / "comm").read_text().strip().removesuffix("-2")
        if name not in ("tunnel", "relay"):
            continue
        busy_ns, _, runs = map(int, (thread / "schedstat").read_text().split())
        found.update({f"{name}_us": busy_ns // 1000, f"{name}_wakes": runs})
        for line in (thread / "net/dev").read_text().splitlines():
            if "picket-tun" in line and (thread / "comm").read_text() == "tunnel\n":
                found.update({"in": int(line.split()[2]), "from_kernel": int(line.split()[10])})
        if (thread / "comm").read_text() == "relay\n":
            udp = re.findall(r"Udp: (\d+)", (thread / "net/snmp").read_text())
            found.update({"datagrams": int(udp[0])})
    return found


def main(lab: str, picket: str, rate: str, scale: str = "1") -> None:
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "packets.toml"), Path(folder, "report.json")
        file.write_text(workload(rate))
        words = ["--picket", picket, "--scale", scale, "--report", str(report), "--progress"]
        run = subprocess.Popen([lab, "run", file, *words], stdout=subprocess.PIPE, text=True)
        assert run.stdout
        marks = (f"{FROM_S} s  load", f"{UNTIL_S} s  load")
        before, after = (counters(run.pid) for it in run.stdout if it.lstrip().startswith(marks))
        run.wait()
        result = json.loads(report.read_text())
    attempts = float(rate) * float(scale) * (UNTIL_S - FROM_S)
    figures = {key: round((after[key] - before[key]) / attempts, 1) for key in sorted(after)}
    for key in ("through_p50_ms", "through_p99_ms", "node_cpu_ms_per_attempt", "completed_per_s"):
        figures[key] = round(result["measured"][key] or 0, 2)
    print(*(f"{key}={value}" for key, value in figures.items()))


if __name__ == "__main__":
    main(*sys.argv[1:])
