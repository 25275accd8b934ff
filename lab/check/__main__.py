"""Checks Picket's promises from outside. docs/check.md says how."""

import argparse
import json
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import opinion
import plan
import promises
import record
import schedule
import upgrade
from client import Client
from strike import Striker


def run(options: argparse.Namespace) -> int:
    folder: Path = options.folder.resolve()
    folder.mkdir(parents=True)
    is_attached = "--attach" in options.lab_options
    workload = folder / "workload.toml"
    workload.write_text(
        plan.workload(
            options.seed,
            options.seconds,
            not is_attached,
            options.floating,
            options.arbiters or options.changes,
            # Those begin at the last release's format level.
            not (is_attached or options.upgrade_from),
        )
    )
    picket, lab = (str(options.programs.resolve() / name) for name in ("picket", "picket-lab"))
    client = [sys.executable, str(Path(__file__).resolve().parent), "client", str(folder), picket]
    client += ["--changes"] * options.changes
    command = [lab, "run", str(workload), "--report", str(folder / "lab.json"), "--progress"]
    command += ["--transcript", str(folder), "--client", shlex.join(client)]
    if not is_attached:
        first = upgrade.prepare(folder, options.upgrade_from or Path(picket))
        command += ["--keep", str(folder / "hosts"), "--picket", str(first)]
    print(f"Seed {options.seed}, {options.seconds} s. See {folder}/lab.log.", flush=True)
    with (folder / "lab.log").open("w") as log:
        subprocess.run(command + options.lab_options, check=False, stdout=log, stderr=log)
    for data in [*folder.glob("hosts/*/data"), *folder.glob("programs")]:
        shutil.rmtree(data)
    if not (folder / "end.json").exists():
        print(f"The run did not finish. See {folder}/lab.log.")
        return 2
    if is_attached:
        return 0 if opinion.audits_hold(lab_report(folder)) else 1
    return judge(options)


def lab_report(folder: Path) -> record.Json:
    return json.loads((folder / "lab.json").read_text())


def judge(options: argparse.Namespace) -> int:
    taken = record.read(options.folder)
    if options.faults:
        taken.end["faults"] = read_lines(options.faults)
    promises_hold, report = promises.report(taken), lab_report(options.folder)
    is_explained = opinion.losses_are_accounted_for(taken, report)
    return 0 if opinion.audits_hold(report) and is_explained and promises_hold else 1


def client(options: argparse.Namespace) -> int:
    Client(options.folder, options.picket, options.changes).run()
    return 0


def draw(options: argparse.Namespace) -> int:
    power_seed = options.seed if options.power_seed is None else options.power_seed
    entries = schedule.draw(options.seed, options.seconds, power_seed)
    print(*map(json.dumps, entries), sep="\n")
    return 0


def read_lines(path: Path) -> list[record.Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def fault_log(options: argparse.Namespace) -> int:
    print(schedule.fault_log(read_lines(options.schedule), options.zero))
    return 0


def strike(options: argparse.Namespace) -> int:
    striker = Striker(options.folder.resolve(), options.config.resolve(), options.upgrade_to)
    if options.zero is None:
        striker.enforce()
    else:
        striker.run(read_lines(options.schedule), options.zero)
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="check", description=__doc__)
    commands = parser.add_subparsers(required=True)
    running = commands.add_parser("run", help="record a run into a new folder, and judge it")
    judging = commands.add_parser("judge", help="judge a record whose run has ended")
    calling = commands.add_parser("client", help="call the API and the health ports, for `run`")
    drawing = commands.add_parser("schedule", help="print a seed's faults for separate machines")
    striking = commands.add_parser("strike", help="run this machine's host, and strike it")
    logging = commands.add_parser("fault-log", help="print a schedule's times, for the lab")
    logging.add_argument("schedule", type=Path)
    logging.add_argument("--zero", type=float, required=True)
    logging.set_defaults(act=fault_log)
    drawing.add_argument("--power-seed", type=int, help="draws the power losses and slow disks")
    drawing.set_defaults(act=draw)
    for command, act in ((running, run), (judging, judge), (calling, client), (striking, strike)):
        command.add_argument("folder", type=Path)
        command.set_defaults(act=act)
    judging.add_argument("--faults", type=Path, help="the faults that struck attached hosts")
    running.set_defaults(faults=None)
    running.add_argument("--floating", action="store_true", help="a floating address, far peers")
    for command in (running, drawing):
        command.add_argument("--seed", type=int, required=True)
        command.add_argument("--seconds", type=int, required=True)
    running.add_argument("--programs", type=Path, required=True, help="holds picket, picket-lab")
    start = running.add_mutually_exclusive_group()
    start.add_argument("--arbiters", action="store_true", help="five members, and double faults")
    start.add_argument("--changes", action="store_true", help="the same, and the members change")
    start.add_argument("--upgrade-from", type=Path, help="the picket that the hosts start with")
    running.add_argument(
        "--lab", dest="lab_options", type=shlex.split, default=[], metavar="OPTIONS"
    )
    calling.add_argument("picket")
    calling.add_argument("--changes", action="store_true")
    striking.add_argument("--config", type=Path, required=True)
    striking.add_argument("--schedule", type=Path, required=True)
    striking.add_argument("--upgrade-to", type=Path, required=True, help="the picket under test")
    striking.add_argument("--zero", type=float, help="the schedule's start; without it, no faults")
    options = parser.parse_args()
    return int(options.act(options))


sys.exit(main())
