"""Checks Picket's promises from outside. docs/internals/check.md says how."""

import argparse
import json
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import forms
import liar
import opinion
import plan
import promises
import record
import schedule
import upgrade
from client import Client
from slander import Slander
from strike import Striker


def run(options: argparse.Namespace) -> int:
    if options.upgrade_from and (options.arbiters or options.changes or options.aged):
        raise SystemExit(
            "The check upgrades no arbiter, and ages a history only in today's format."
        )
    folder: Path = options.folder.resolve()
    folder.mkdir(parents=True)
    is_attached = "--attach" in options.lab_options
    workload = folder / "workload.toml"
    has_arbiters = options.arbiters or options.changes
    is_lone = options.lone_faults or options.grey
    form = plan.Form(options.entry, has_arbiters, options.aged, is_attached, is_lone, options.grey)
    workload.write_text(plan.workload(options.seed, options.seconds, form))
    if is_attached:
        # The lab sets up no way in to attached hosts. Only the verdicts need to know theirs.
        text, workload = workload.read_text(), folder / "attached.toml"
        workload.write_text(re.sub(r"\[hosts]\n(.+\n)*", "", text))
    picket, lab = (str(options.programs.resolve() / name) for name in ("picket", "picket-lab"))
    client = [sys.executable, str(Path(__file__).resolve().parent), "client", str(folder), picket]
    client += ["--changes"] * options.changes + ["--liar"] * options.liar
    command = [lab, "run", str(workload), "--report", str(folder / "lab.json"), "--progress"]
    command += ["--transcript", str(folder), "--client", shlex.join(client)]
    if not is_attached:
        old, sources = options.upgrade_from or Path(picket), liar.SOURCES * options.liar
        first = upgrade.prepare(folder, old, Path(picket), sources)
        command += ["--keep", str(folder / "hosts"), "--picket", str(first)]
    print(f"Seed {options.seed}, {options.seconds} s. See {folder}/lab.log.", flush=True)
    with (folder / "lab.log").open("w") as log:
        subprocess.run(command + options.lab_options, check=False, stdout=log, stderr=log)
    for data in [*folder.glob("hosts/*/data*"), *folder.glob("programs")]:
        shutil.rmtree(data)
    if not (folder / "end.json").exists():
        print(f"The run did not finish. See {folder}/lab.log.")
        return 2
    if is_attached:
        return 0 if opinion.audits_hold(lab_report(folder)) else 1
    return judge(options)


def run_all(options: argparse.Namespace) -> int:
    common = options.folder, options.programs, options.seed, options.seconds
    return int(not forms.run_all(*common, options.forms, options.upgrade_from, options.interop))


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
    caller = Client(options.folder, options.picket, options.changes)
    caller.run(Slander(caller).chores() if options.liar else [])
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
    everything = commands.add_parser("all", help="run every form of the check")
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
    acts = {running: run, everything: run_all, judging: judge, calling: client, striking: strike}
    for command, act in acts.items():
        command.add_argument("folder", type=Path)
        command.set_defaults(act=act)
    judging.add_argument("--faults", type=Path, help="the faults that struck attached hosts")
    running.set_defaults(faults=None)
    running.add_argument("--entry", choices=plan.ENTRIES, help="the way in, for far peers")
    running.add_argument(
        "--floating", dest="entry", action="store_const", const="segment", help="that entry"
    )
    running.add_argument("--aged", action="store_true", help="start with a long history")
    running.add_argument("--lone-faults", action="store_true", help="one machine at a time")
    running.add_argument("--grey", action="store_true", help="the same, and packets are lost")
    running.add_argument("--liar", action="store_true", help="one chain source of three lies")
    for command in (running, everything, drawing):
        command.add_argument("--seed", type=int, required=True)
        command.add_argument("--seconds", type=int, required=True)
    for command in (running, everything):
        command.add_argument("--programs", type=Path, required=True, help="has picket, picket-lab")
        command.add_argument("--upgrade-from", type=Path, help="the picket that hosts start with")
    names = [*forms.FORMS, *forms.TRIALS]
    everything.add_argument("--forms", nargs="+", choices=names, default=names)
    everything.add_argument(
        "--interop", type=shlex.split, default=[], help="the programs' options, for lab/interop"
    )
    running.add_argument("--arbiters", action="store_true", help="five members, and double faults")
    running.add_argument("--changes", action="store_true", help="the same, and the members change")
    running.add_argument(
        "--lab", dest="lab_options", type=shlex.split, default=[], metavar="OPTIONS"
    )
    calling.add_argument("picket")
    calling.add_argument("--changes", action="store_true")
    calling.add_argument("--liar", action="store_true")
    striking.add_argument("--config", type=Path, required=True)
    striking.add_argument("--schedule", type=Path, required=True)
    striking.add_argument("--upgrade-to", type=Path, required=True, help="the picket under test")
    striking.add_argument("--zero", type=float, help="the schedule's start; without it, no faults")
    options = parser.parse_args()
    return int(options.act(options))


sys.exit(main())
