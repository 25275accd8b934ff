"""Runs variants of the node on variants of the workloads, and prints a line for each run.

    trial.py WORKLOAD:SWITCHES[+WORKLOAD:SWITCHES] ...

Runs joined by `+` go side by side, and share out the cores. The switches are those of
`switches.patch`, which applies to `4437894`.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
HOST_LOSS = '[[faults]]\nat_s = 20\ntarget = "active_host"\naction = "power_loss"\nfor_s = 8\n'
SLOW_LOG = (
    '[[faults]]\nat_s = 1\ntarget = "store_majority"\naction = "slow_disk"\n'
    "for_s = 29\nsync_ms = 24\n"
)


def edit(name: str, *changes: tuple[str, str]) -> str:
    text = (ROOT / "workloads" / f"{name}.toml").read_text()
    for old, new in changes:
        text, count = re.subn(old, new, text)
        assert count, old
    return text


def overload(rate: int, seconds: int, fault: str) -> str:
    changes = [("= 75", f"= {seconds}"), ("until_s = 15", "until_s = 3"), ("5000", str(rate))]
    return "floating_address = true\n" + edit(
        "capacity", *changes, (r"\[expect\]", fault + "[expect]")
    )


def workload(name: str) -> tuple[str, int]:
    """The file's text, and the node's cores, or 0 for all."""
    short = [("(duration_s|until_s) = 30", r"\1 = 20"), ("for_s = 20", "for_s = 12")]
    holds = [
        ("hold_ms = .*", "hold_ms = { log_uniform = [1_000, 60_000] }"),
        (r"rtt_ms = \d+", "rtt_ms = 2"),
        (r"jitter_ms = \d+", "jitter_ms = 1"),
        ("move_every_s = 15", ""),
    ]
    return {
        "even": (edit("freeze-even", *short), 4),
        "uneven": (edit("freeze-even", *short, ("zipf = 0", "zipf = 0.8")), 4),
        "overload": (overload(6000, 34, HOST_LOSS), 4),
        "slow-log": (overload(4800, 30, SLOW_LOG), 8),
        "holds": (edit("peak", *holds), 8),
    }.get(name) or (edit(name), 0 if name in ("peak", "capacity") else 4)


def start(run: str, cores: list[int], folder: Path) -> subprocess.Popen[bytes]:
    name, switches = run.split(":")
    text, node_cores = workload(name)
    (folder / "workload.toml").write_text(text)
    command = [
        "taskset",
        "-c",
        ",".join(map(str, cores)),
        "timeout",
        "200",
        str(ROOT / "target/release/picket-lab"),
    ]
    command += [
        "run",
        "workload.toml",
        "--report",
        "report.json",
        *os.environ.get("LAB_OPTIONS", "").split(),
    ]
    command += [f"--node-cores={node_cores}"] if node_cores else []
    env = {**os.environ, "TRIAL": switches}
    return subprocess.Popen(command, cwd=folder, env=env, stdout=subprocess.DEVNULL)


def describe(folder: Path) -> str:
    if not (folder / "report.json").exists():
        return "no report"
    report = json.loads((folder / "report.json").read_text())
    measured, run = report["measured"], report["run"]
    figures = {
        key[:12]: measured.get(key)
        for key in (
            "first_forward_s",
            "resume_p99_s",
            "completed_per_s",
            "through_p50_ms",
            "through_p99_ms",
            "node_cpu_ms_per_attempt",
            "node_rss_mb",
            "store_mb",
            "failed_by_node",
            "accepted_lost",
        )
    }
    figures |= {
        "own50": run["own_through_ms"]["p50"],
        "own99": run["own_through_ms"]["p99"],
        "failed": sum(fault["failed_by_node"] for fault in report["faults"]),
        "sigs": run["signatures_checked"] / max(run["attempts"], 1),
        "late": run["late_share"],
        "drain": run["drain_s"],
        "wait99": run["wait_ms"]["p99"],
    }
    line = " ".join(f"{key}={value:.4g}" for key, value in figures.items() if value)
    done = [second["completed"] for second in report["timeline"]]
    pace = ",".join(str(sum(done[at : at + 3]) // 300) for at in range(0, len(done), 3))
    reasons = ";".join(reason[:22] for reason in report["reasons"][:3])
    return f"{report['verdict']}[{reasons}] {line} hundreds/s={pace}"


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    for group in sys.argv[1:]:
        runs = group.split("+")
        share = len(cores) // len(runs)
        folders = [Path(tempfile.mkdtemp()) for _ in runs]
        labs = [start(run, cores[at * share :][:share], folders[at]) for at, run in enumerate(runs)]
        for run, lab, folder in zip(runs, labs, folders, strict=True):
            lab.wait()
            print(run, describe(folder), flush=True)


if __name__ == "__main__":
    main()
