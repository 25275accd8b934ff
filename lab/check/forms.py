"""Runs the check on several kinds of cluster, each on cores of its own, and lists the verdicts."""

import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
FORMS = {
    "upgrade": ["--entry", "segment"],
    "members": ["--arbiters", "--changes"],
    "routed": ["--entry", "routed", "--arbiters", "--aged"],
    "proxy": ["--entry", "proxy"],
    "lone": ["--entry", "anycast", "--lone-faults"],
    "grey": ["--entry", "routed", "--grey", "--liar"],
}
# The lab's peers neither splice nor have an LND to move from, so these are trials of lab/interop.
TRIALS = {
    "imported": ["--trials", "moving", "--channels", "36", "--takeovers", "12"],
    "spliced": ["--trials", "splicing", "--takeovers", "12"],
}
# A form takes about five cores, and twice that behind a backlog.
FORM_CORES, TRIAL_CORES = 14, 4

ROW = re.compile(r"\| (.+?) \| (safety|timing) \| ([\d,]+) \| (\S+) \| (.*) \|")
STEP = re.compile(r"(passed|FAILED|NOT RUN): (.*)")
LATE = re.compile(r"the harness started .*? late")

# A verdict, the kind of promise, and what it is about.
Line = tuple[str, str, str]


def verdicts(output: str) -> Iterator[Line]:
    for text in output.splitlines():
        if row := ROW.fullmatch(text):
            promise, kind, cases, breaches, figure = row.groups()
            verdict = {"0": "kept", "untested": "UNTESTED", "starved": "BUSY"}.get(breaches)
            verdict = verdict or "BROKEN"
            count = f"{breaches} of {cases}" if verdict == "BROKEN" else cases
            yield verdict, kind, f"{promise}: {count}{f'; {figure}' * bool(figure)}"
        elif step := STEP.fullmatch(text):
            verdict = {"passed": "kept", "NOT RUN": "UNTESTED"}.get(step[1], "BROKEN")
            yield verdict, "safety", step[2]
        elif text.startswith("BROKEN: no"):
            yield "BROKEN", "safety", text.removeprefix("BROKEN: ")
        elif late := LATE.match(text):
            yield "BUSY", "timing", f"This form's times are not valid: {late[0]}"


def lines(output: str, status: int) -> list[Line]:
    """The last line is the whole run's, which also covers one that ended with no table."""
    each = list(verdicts(output))
    has_passed = not status and all(verdict == "kept" for verdict, _, _ in each)
    return [*each, ("passed" if has_passed else "FAILED", "whole", "The run")]


def lanes(names: list[str], cores: list[int]) -> list[tuple[list[int], list[str]]]:
    """Shares the cores out. The forms of one lane run in turn, and lanes share no core."""
    trials = [name for name in names if name in TRIALS]
    if len(cores) < FORM_CORES + TRIAL_CORES:
        return [(cores, names)]
    apart = TRIAL_CORES * bool(trials)
    rest, others = cores[apart:], [name for name in names if name not in TRIALS]
    count = min(len(others), len(rest) // FORM_CORES)
    size = len(rest) // max(count, 1)
    shares = [(rest[i * size :][:size], others[i::count]) for i in range(count)]
    return [(cores[:apart], trials)] * bool(trials) + shares


def run_in_lanes(commands: dict[str, list[object]], folder: Path) -> dict[str, int]:
    """Returns each form's exit status."""
    running: dict[int, tuple[str, subprocess.Popen[bytes], list[int], list[str]]] = {}
    statuses, began = {}, time.monotonic()

    def start(cores: list[int], names: list[str]) -> None:
        """Linux shares a core out by session, and each host's service has one of its own."""
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable]
        with (folder / f"{names[0]}.txt").open("w") as out:
            run = subprocess.Popen(
                [*pinned, *map(str, commands[names[0]])],
                stdout=out,
                stderr=out,
                start_new_session=True,
            )
        running[run.pid] = names[0], run, cores, names[1:]

    try:
        for cores, names in lanes([*commands], sorted(os.sched_getaffinity(0))):
            if names:
                start(cores, names)
        while running:
            ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
            assert ended
            name, run, cores, later = running.pop(ended.si_pid)
            statuses[name] = run.wait()
            print(f"{name} ended at {time.monotonic() - began:.0f} s, on {len(cores)} cores.")
            sys.stdout.flush()
            if later:
                start(cores, later)
    finally:
        for pid in running:
            os.killpg(pid, signal.SIGKILL)
    return statuses


def run_all(
    folder: Path,
    programs: Path,
    seed: int,
    seconds: int,
    names: list[str],
    old: Path | None,
    interop: list[str],
) -> bool:
    """Each form has a seed of its own. One that lacks its programs is untested, and so fails."""
    folder.mkdir(parents=True)

    def command(name: str) -> list[object]:
        if name in TRIALS:
            program = ["--picket", programs / "picket", "--seed", seed]
            return [HERE.with_name("interop"), folder / name, *program, *TRIALS[name], *interop]
        common = ["--programs", programs, "--seconds", seconds]
        common += ["--seed", seed + list(FORMS).index(name)]
        first = ["--upgrade-from", old] * (name == "upgrade")
        return [HERE, "run", folder / name, *common, *FORMS[name], *first]

    print(f"Seed {seed}, {seconds} s. Each form's report will be in {folder}.", flush=True)
    lacking = {"upgrade": not old} | dict.fromkeys(TRIALS, not {"--lnd", "--cln"} <= {*interop})
    results = {name: [("UNTESTED", "whole", "The run lacks its programs")] for name in names}
    commands = {name: command(name) for name in names if not lacking.get(name)}
    for name, status in run_in_lanes(commands, folder).items():
        results[name] = lines((folder / f"{name}.txt").read_text(), status)
    for name, result in results.items():
        for verdict, kind, what in result:
            print(f"{name:9}{verdict:9}{kind:7}{what}")
    return all(result[-1][0] == "passed" for result in results.values())
