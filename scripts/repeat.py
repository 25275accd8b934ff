#!/usr/bin/env python3
"""Runs the new and changed tests many times, in several copies that crowd a few cores.

A test has changed if its own lines have. Name the tests whose helpers you changed, and those that
a macro writes. The tests of clusters start the programs that were built last.
"""

import argparse
import os
import random
import re
import subprocess
import sys
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# Formatted code closes a function at the indentation of its attributes.
TEST = re.compile(r"^( *)#\[(?:tokio::)?test\b.*?\bfn (\w+).*?^\1}$", re.MULTILINE | re.DOTALL)
LAB = ("--workspace", "--exclude", "picket")
SABOTAGE = ("-p", "picket-sim", "-p", "picket-quorum", "--features", "sabotage")


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "tests",
        nargs="*",
        metavar="FILE[:NAME]",
        help="in place of the changed tests: those of this file that have NAME in their names",
    )
    parser.add_argument("--base", default="main", help="what to compare with (default: main)")
    parser.add_argument("--count", type=int, default=50, help="runs of each test (default: 50)")
    parser.add_argument("--cores", type=int, default=4, help="that all runs share (default: 4)")
    parser.add_argument("--copies", type=int, default=4, help="side by side (default: 4)")
    parsed = parser.parse_args()
    if min(parsed.count, parsed.cores, parsed.copies) < 1:
        parser.error("each number must be 1 or more")
    return parsed


def git(*words: str) -> str:
    return subprocess.run(["git", *words], stdout=subprocess.PIPE, text=True, check=True).stdout


def tests_in(source: str) -> dict[str, str]:
    """The name of each test, by its text."""
    return {test[0]: test[2] for test in TEST.finditer(source)}


def changed_tests(base: str) -> list[tuple[Path, str]]:
    fork = git("merge-base", base, "HEAD").strip()
    folders = ("--", "crates/*.rs", "lab/*.rs")

    def changed(kinds: str) -> list[str]:
        options = ("--name-only", "--no-renames", f"--diff-filter={kinds}")
        return git("diff", *options, fork, *folders).splitlines()

    before = tests_in("".join(git("show", f"{fork}:{path}") for path in changed("MD")))
    paths = changed("AM") + git("ls-files", "--others", "--exclude-standard", *folders).splitlines()
    return [
        (path, name)
        for path in map(Path, paths)
        for text, name in tests_in(path.read_text()).items()
        if text not in before
    ]


def named_tests(pattern: str) -> list[tuple[Path, str]]:
    file, _, part = pattern.partition(":")
    path = Path(file)
    if not path.is_file():
        sys.exit(f"there is no file {path} in the repository")
    names = [name for name in tests_in(path.read_text()).values() if part in name]
    if not names and not part:
        sys.exit(f"{path} has no test")
    return [(path, name) for name in names or [part]]


def build_of(path: Path) -> tuple[str, tuple[str, ...]]:
    """The package of a file, and the options with which cargo builds its tests."""
    folder = next(parent for parent in path.parents if (parent / "Cargo.toml").exists())
    package = tomllib.loads((folder / "Cargo.toml").read_text())["package"]["name"]
    kind, first, *_ = path.relative_to(folder).parts
    target = ("--test", first.removesuffix(".rs")) if kind == "tests" else ("--lib", "--bins")
    if package in SABOTAGE and path.stem == "sabotage":
        return package, (*SABOTAGE, *target)
    return package, (*(("-p", "picket") if package == "picket" else LAB), *target)


def repeat(build: tuple[str, ...], filters: list[str], args: argparse.Namespace) -> bool:
    nextest = ["cargo", "nextest", "run", "--release", *build, "--ignore-default-filter"]
    if subprocess.run([*nextest, "--no-run"], check=False).returncode:
        return False
    allowed = list(os.sched_getaffinity(0))
    cores = random.sample(allowed, min(args.cores, len(allowed)))
    # Such a run sizes itself to fill its cores.
    copies = 1 if "full_size" in build else min(args.copies, args.count)

    def run(copy: int) -> bool:
        count = len(range(copy, args.count, copies))
        crowded = ["taskset", "--cpu-list", ",".join(map(str, cores)), *nextest]
        options = [f"--stress-count={count}", "--status-level=fail", "-E", " | ".join(filters)]
        done = subprocess.run([*crowded, *options], capture_output=True, text=True, check=False)
        # Nextest's status is that of the last round alone.
        summary = re.search(rf"Summary .*iterations?: {count} passed$", done.stderr, re.MULTILINE)
        print(summary[0] if summary else done.stderr, flush=True)
        return bool(summary)

    with ThreadPoolExecutor(copies) as pool:
        return all(list(pool.map(run, range(copies))))


def main() -> int:
    args = arguments()
    os.chdir(Path(__file__).parent.parent)
    tests = [test for pattern in args.tests for test in named_tests(pattern)]
    filters = defaultdict(list)
    for path, name in tests or changed_tests(args.base):
        print(f"{path}: {name}", flush=True)
        package, build = build_of(path)
        filters[build].append(f"package(={package}) & test(/(^|::){name}$/)")
    if not filters:
        print(f"No test has changed since {args.base}.")
        return 0
    failed = [build for build, chosen in filters.items() if not repeat(build, chosen, args)]
    for build in failed:
        print("FAILED:", *build)
    if not failed:
        print(f"Each passed {args.count} times.")
    return int(bool(failed))


sys.exit(main())
