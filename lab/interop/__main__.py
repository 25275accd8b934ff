"""Runs a cluster with other Lightning programs and bitcoind. See docs/internals/interop.md."""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import machines
from leaving import DATABASES
from race import Race
from trials import KINDS, MEASUREMENTS, TAKEOVERS, TRIALS, Setup

PROGRAMS = ("picket", "release", "bitcoind", "etcd", "bos", "exporter", *KINDS)
NAMESPACES = ("--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc")


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="lab/interop", description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the data and the logs")
    for name in PROGRAMS:
        parser.add_argument(f"--{name}", type=program, metavar="PATH")
    parser.add_argument("--trials", nargs="+", choices=TRIALS | MEASUREMENTS, default=list(TRIALS))
    parser.add_argument(
        "--only", default="", metavar="TEXT", help="the flows with this in the name"
    )
    parser.add_argument("--takeovers", type=int, default=34, help="for each trial of takeovers")
    parser.add_argument("--together", action="store_true", help="run the trials side by side")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--lease-s", type=int, default=90, help="of LND's cluster")
    parser.add_argument(
        "--pairs", type=int, default=1, help="of nodes of each program, in a race or a move"
    )
    parser.add_argument(
        "--channels", type=int, default=0, help="in a race or a move; LND peers add the rest"
    )
    parser.add_argument(
        "--database", choices=DATABASES, default="bolt", help="of an LND that moves"
    )
    parser.add_argument(
        "--entry",
        choices=("routed", "anycast", "floating"),
        default="routed",
        help="for streams, chores and upgrade",
    )
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    return parser.parse_args()


def program(text: str) -> Path:
    if not (Path(text).is_file() and os.access(text, os.X_OK)):
        raise argparse.ArgumentTypeError(f"{text} is no program")
    return Path(text).absolute()


def lacking(trial: str, programs: dict[str, Path]) -> list[str]:
    peers = [trial] if trial in KINDS else [] if programs.keys() & KINDS else ["any peer"]
    if trial == "rebalancing":
        peers = ["ldk", "bos"]
    hub = ["lnd", "etcd"] if trial == "race-lnd" else ["picket"]
    if trial in ("moving", "towers-imported", "fixture"):
        hub += ["lnd", "exporter"]
    if trial == "upgrade":
        hub += ["release"]
    return [name for name in (*hub, "bitcoind", *peers) if name not in programs]


def launch(trial: str, programs: dict[str, Path], holds_output: bool) -> str:
    """Runs the trial in namespaces of its own, and returns its outcome."""
    if missing := lacking(trial, programs):
        return f"NOT RUN: no path for {', '.join(missing)}"
    command = ["unshare", *NAMESPACES, sys.executable, "-u", *sys.argv, "--inside", trial]
    output = subprocess.PIPE if holds_output else None
    done = subprocess.run(command, stdout=output, stderr=subprocess.STDOUT, text=True, check=False)
    print(done.stdout or "", end="", flush=True)
    outcome = "FAILED" if done.returncode else "passed"
    if trial in TAKEOVERS and (absent := sorted(KINDS.keys() - programs)):
        outcome += f", NOT RUN with {', '.join(absent)}"
    return outcome


def main() -> int:
    args = arguments()
    programs = {name: getattr(args, name) for name in PROGRAMS if getattr(args, name)}
    # Only the first process of new namespaces may change mounts and links.
    if (trial := args.inside) and os.getpid() == 1:
        print(f"== {trial}")
        machines.make_bridge()
        out = args.out.absolute() / trial
        race = Race(args.lease_s, args.pairs, args.channels)
        setup = Setup(
            programs, out, args.takeovers, args.seed, args.only, race, args.database, args.entry
        )
        # A failure leaves the network in an unknown state, so it ends the trial.
        is_good = all((TRIALS | MEASUREMENTS)[trial](setup, trial))
        # Payers may still wait for an answer. The kernel ends every program with this process.
        os._exit(not is_good)
    with ThreadPoolExecutor(len(args.trials) if args.together else 1) as pool:
        results = pool.map(lambda trial: launch(trial, programs, args.together), args.trials)
        outcomes = dict(zip(args.trials, results, strict=True))
    for trial, outcome in outcomes.items():
        print(f"{trial}: {outcome}")
    ran = [outcome for outcome in outcomes.values() if not outcome.startswith("NOT RUN")]
    return int(not ran or any(outcome.startswith("FAILED") for outcome in ran))


sys.exit(main())
