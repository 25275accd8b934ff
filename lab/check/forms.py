"""Runs the check on several kinds of cluster side by side, and prints one line for each verdict."""

import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
FORMS = {
    "upgrade": ["--entry", "segment"],
    "members": ["--arbiters", "--changes"],
    "routed": ["--entry", "routed", "--arbiters", "--aged"],
    "proxy": ["--entry", "proxy"],
    "lone": ["--entry", "anycast", "--lone-faults"],
}
# The lab's peers have no LND to move from, so this form is a trial of lab/interop.
IMPORTED = "imported"
MOVE = ["--trials", "moving", "--channels", "36", "--takeovers", "12"]

ROW = re.compile(r"\| (.+?) \| (safety|timing) \| ([\d,]+) \| (\S+) \| (.*) \|")
STEP = re.compile(r"(passed|FAILED|NOT RUN): (.*)")
LATE = re.compile(r"the harness started .*? late")

# A verdict, the kind of promise, and what it is about.
Line = tuple[str, str, str]


def lines(output: str, status: int) -> Iterator[Line]:
    """The last line is the run's own verdict, which also covers a run that ended with no table."""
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
    yield "FAILED" if status else "passed", "whole", "The run"


def start(words: list[object], output: Path) -> "subprocess.Popen[bytes]":
    """Linux shares the cores out by session, and each host's service has one of its own."""
    with output.open("w") as out:
        command = [sys.executable, *map(str, words)]
        return subprocess.Popen(command, stdout=out, stderr=out, start_new_session=True)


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
        if name == IMPORTED:
            program = ["--picket", programs / "picket", "--seed", seed]
            return [HERE.with_name("interop"), folder / name, *program, *MOVE, *interop]
        common = ["--programs", programs, "--seconds", seconds]
        common += ["--seed", seed + list(FORMS).index(name)]
        first = ["--upgrade-from", old] * (name == "upgrade")
        return [HERE, "run", folder / name, *common, *FORMS[name], *first]

    print(f"Seed {seed}, {seconds} s. Each form's report will be in {folder}.", flush=True)
    lacking = {"upgrade": not old, IMPORTED: not interop}
    results = {name: [("UNTESTED", "whole", "The run lacks its programs")] for name in names}
    runs = {n: start(command(n), folder / f"{n}.txt") for n in names if not lacking.get(n)}
    try:
        for name, run in runs.items():
            status = run.wait()
            results[name] = list(lines((folder / f"{name}.txt").read_text(), status))
    finally:
        for run in runs.values():
            if run.poll() is None:
                os.killpg(run.pid, signal.SIGKILL)
    for name, result in results.items():
        for verdict, kind, what in result:
            print(f"{name:9}{verdict:9}{kind:7}{what}")
    return all(result[-1][0] == "passed" for result in results.values())
