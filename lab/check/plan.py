"""Draws a workload from a seed: the check's load, its cheats, and faults that overlap."""

import json
import random
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from string import Template

from availability import ARBITERS, FORGETS, HOSTS
from survival import APART_S

Table = dict[str, float | str]

BLINDED_SHARE = 0.2
MEAN_GAP_S = 9
CHEAT_EVERY_S = 70
# The last cheat leaves the node its whole contest delay.
CONTEST_DELAY_S = 72
# Two disks that forget at once are outside the promises.
FORGETTING_GAP_S = 60
# With arbiters, this share of the faults strikes two machines at once.
DOUBLED_SHARE = 0.5
# The rolling upgrade has the start of a run to itself.
UPGRADE_S = 65
NO_QUORUM_S = 4
# Each class's round trip, in ms: on one site, and across the internet.
NEAR = {"exchange": 3, "router": 25, "stubborn": 40, "phone": 120}
FAR = {"exchange": 30, "router": 120, "stubborn": 450, "phone": 150}
# How peers reach the node, and what else that sets under `[hosts]`.
ENTRIES: dict[str, Table] = {
    "segment": {},
    "routed": {"move_s": 1, "rtt_ms": 2},
    "anycast": {"move_s": 0.3, "rtt_ms": 2},
    "proxy": {"move_s": 2, "rtt_ms": 2},
    "own": {"rtt_ms": 2},
}
# Seven hours at the promised rate: more than one era, so that runs of every size are there.
AGE: Table = {"attempts": 10_000_000, "closed_channels": 5_000}

ANYTHING = ["active", "active_host", "active_host", "standby", "store_leader", "store_follower"]
TARGETS = {
    "kill": [*ANYTHING, "store_majority"],
    "freeze": [*ANYTHING, "store_majority"],
    "power_loss": [*ANYTHING, "store_majority"],
    "partition": ["active", "active_host", "active_host", "standby"],
    "wipe_disk": ANYTHING,
    "old_disk": ANYTHING,
    "slow_disk": ["active_host", "store_leader", "store_follower", "store_majority"],
    "handover": ["active"],
    "clock_step": ANYTHING,
    "reboot": ANYTHING,
    "damage": ANYTHING,
}
LOSSY_TARGETS = {"lose_packets": ["active_host", "active_host", "entry_host", "standby_host"]}
# The lab cannot damage a file, so only separate machines have that fault.
DECK = [*(action for action in TARGETS if action != "damage"), "partition", "power_loss", "freeze"]
# A host that goes on working, badly: whose packets, to whom, which way, and how many are lost.
GREY = [
    ("entry_host", "peers", "both", 0.2),
    ("active_host", "cluster", "both", 0.2),
    ("entry_host", "peers", "outbound", 1),
    ("active_host", "all", "both", 0.05),
    ("active_host", "cluster", "inbound", 1),
    ("standby_host", "all", "both", 0.5),
]
# Longer than a payment may be held, so that the fault's end cannot keep the promise.
GREY_S = 12
# The faults between them.
STOPPING = ["power_loss", "freeze", "kill", "reboot"]
LOSSY_PATHS: Table = {"loss_share": 0.01, "ignores_icmp_share": 0.2}


@dataclass(frozen=True)
class Form:
    """What a run's cluster is like."""

    entry: str | None = None
    arbiters: bool = False
    aged: bool = False
    is_attached: bool = False
    lone_faults: bool = False
    grey: bool = False


def actions(deck: list[str], rng: random.Random) -> Iterator[str]:
    """Deals from a shuffled deck, so that even a short run has every kind."""
    while True:
        yield from rng.sample(deck, len(deck))


def details(action: str, rng: random.Random) -> Table:
    lasting: Table = {"for_s": round(rng.choice([0.4, 2, 5, 8, 20]) * rng.uniform(0.7, 1.3), 2)}
    match action:
        case "handover":
            return {}
        case "partition" | "lose_packets":
            side = rng.choice(["cluster", "peers", "all"])
            direction = rng.choice(["both", "both", "inbound", "outbound"])
            if action == "lose_packets":
                lasting["share"] = rng.choice([0.02, 0.2, 0.5])
            return lasting | {"from": side, "direction": direction}
        case "old_disk":
            return lasting | {"age_s": rng.randint(1, 15)}
        case "slow_disk":
            return lasting | {"sync_ms": rng.choice([30, 150, 400])}
        case "clock_step":
            return lasting | {"step_s": rng.choice([-86_400, -30, 30, 86_400])}
    return lasting


def faults(seconds: int, rng: random.Random, deck: list[str], gap_s: float) -> Iterator[Table]:
    at, last_forgetting = float(UPGRADE_S), -float(FORGETTING_GAP_S)
    targets = TARGETS | LOSSY_TARGETS
    forgetting = actions([action for action in deck if action in FORGETS], rng)
    for action in actions(deck, rng):
        if action in FORGETS:
            if at - last_forgetting < FORGETTING_GAP_S:
                continue
            action, last_forgetting = next(forgetting), at
        fault: Table = {"at_s": round(at, 2), "target": rng.choice(targets[action])}
        yield fault | {"action": action} | details(action, rng)
        # Four in ten follow at once, while the cluster still deals with the last.
        at += rng.uniform(0.1, 3) if rng.random() < 0.4 else rng.uniform(1, 2.2) * gap_s
        if at > seconds - 10:
            return


def with_grey_hosts(drawn: Iterator[Table], rng: random.Random) -> Iterator[Table]:
    """Puts a grey host before each fault."""
    greys = cycle(rng.sample(GREY, len(GREY)))
    for fault, (target, side, direction, share) in zip(drawn, greys, strict=False):
        grey: Table = {"target": target, "from": side, "direction": direction, "for_s": GREY_S}
        grey |= {"action": "lose_packets", "share": share} if share < 1 else {"action": "partition"}
        yield grey
        yield fault


def one_at_a_time(seconds: int, rng: random.Random, deck: list[str], grey: bool) -> Iterator[Table]:
    """Faults of one machine, each over well before the next."""
    at, endless = float(UPGRADE_S), faults(100 * seconds, rng, deck, FORGETTING_GAP_S)
    drawn = (fault for fault in endless if fault["target"] != "store_majority")
    for fault in with_grey_hosts(drawn, rng) if grey else drawn:
        if at > seconds - 10:
            return
        yield fault | {"at_s": round(at, 2)}
        at += float(fault.get("for_s", 0)) + APART_S + rng.uniform(2, 3)


def with_a_lost_quorum(drawn: list[Table]) -> list[Table]:
    """A run in which the store never lacks a quorum would leave a promise untested."""
    majority = (fault for fault in drawn if fault.get("target") == "store_majority")
    losses = (fault for fault in majority if fault["action"] != "slow_disk")
    if not drawn or any(float(fault["for_s"]) >= NO_QUORUM_S for fault in losses):
        return drawn
    middle = len(drawn) // 2
    loss: Table = {"at_s": round(float(drawn[middle]["at_s"]) - 0.07, 2), "for_s": NO_QUORUM_S}
    loss |= {"target": "store_majority", "action": "freeze"}
    return [*drawn[:middle], loss, *drawn[middle:]]


def doubled(fault: Table, rng: random.Random) -> list[Table]:
    """The fault as it is, or on two of five machines at once. A majority stays three."""
    is_kept = fault["action"] == "handover" or fault["target"] == "store_majority"
    if is_kept or rng.random() >= DOUBLED_SHARE:
        return [fault]
    what = {key: value for key, value in fault.items() if key != "target"}
    return [what | {"target.host": host} for host in rng.sample(sorted(HOSTS | ARBITERS), 2)]


def cheats(seconds: int, rng: random.Random) -> Iterator[Table]:
    for at in range(20, seconds - CONTEST_DELAY_S + 45, CHEAT_EVERY_S):
        back = rng.choice([1, 2, 10, 1000])
        yield {"at_s": at + rng.randrange(10), "class": "rogue", "peers": 2, "states_back": back}


def workload(seed: int, seconds: int, form: Form) -> str:
    rng = random.Random(seed)
    tables = [("cheats", cheat) for cheat in cheats(seconds, rng)]
    drawn, deck = list[Table](), [*DECK, *LOSSY_TARGETS]
    if form.lone_faults:
        deck = STOPPING if form.grey else [*deck, "lose_packets", "partition"]
        drawn += one_at_a_time(seconds, rng, deck, form.grey)
    elif not form.is_attached:
        for fault in faults(seconds, rng, deck, MEAN_GAP_S):
            drawn += doubled(fault, rng) if form.arbiters else [fault]
        drawn = with_a_lost_quorum(drawn)
    tables += [("faults", fault) for fault in drawn]
    text = Template(Path(__file__).with_name("workload.toml").read_text())
    values = {
        "name": "lone-faults" if form.lone_faults else "check",
        # Attached hosts have the limits of their own files.
        "default_limits": json.dumps(not form.is_attached),
        "paths": "\n".join(pairs(LOSSY_PATHS) * form.grey),
        # They may begin at format level 1.
        "blinded": 0 if form.is_attached else BLINDED_SHARE,
    }
    lines = [text.substitute(FAR if form.entry else NEAR, seed=seed, seconds=seconds, **values)]
    # With this, the lab applies the round trips to packets.
    lines += ["outage_p99_s = 60"] * bool(form.entry)
    hosts: Table = {"entry": form.entry} | ENTRIES[form.entry] if form.entry else {}
    lines += ["", "[hosts]", *pairs(hosts), *["arbiters = 2"] * form.arbiters, ""]
    lines += ["[age]", *pairs(AGE), ""] * form.aged
    for name, table in tables:
        lines += [f"[[{name}]]", *pairs(table), ""]
    return "\n".join(lines)


def pairs(table: Table) -> list[str]:
    return [f"{key} = {json.dumps(value)}" for key, value in table.items()]
