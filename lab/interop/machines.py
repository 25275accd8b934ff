"""Machines: network namespaces on one bridge, and the programs that run on them."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

SUBNET = "10.9.0"
LAB = f"{SUBNET}.254"
FLOATING = f"{SUBNET}.100"
# In routed zones: the hosts' addresses, and the one that peers dial.
ZONES = tuple(f"10.9.{n}.{n}" for n in (1, 2, 3))
ROUTED = "10.9.100.100"
CLUSTER = (*(f"{SUBNET}.{n}" for n in (1, 2, 3)), FLOATING, *ZONES, ROUTED)
# The peers' hosts drop what fits no connection, as most firewalls do.
FIREWALL = "table ip f { chain i { type filter hook input priority 0; ct state invalid drop; }; }"
ESTABLISHED = "01"

T = TypeVar("T")


class Failure(Exception):
    """A program refused, did not answer, or did not do what was expected."""


def expect(holds: object, otherwise: str) -> None:
    if not holds:
        raise Failure(otherwise)


def until(what: str, look: Callable[[], T | None], seconds: float = 120) -> T:
    """Looks until the answer is true. A refusal counts as "not yet"."""
    deadline, last = time.monotonic() + seconds, ""
    while time.monotonic() < deadline:
        try:
            if answer := look():
                return answer
        except Failure as failure:
            last = f": {failure}"
        time.sleep(0.25)
    raise Failure(f"waited {seconds:.0f} s for {what}{last}")


def run(*command: str | Path, stdin: str = "") -> str:
    done = subprocess.run(command, input=stdin, capture_output=True, text=True, check=False)
    expect(done.returncode == 0, done.stderr.strip() or done.stdout.strip())
    return done.stdout


def make_bridge() -> None:
    """Call it only in the run's own namespaces."""
    run("mount", "-t", "tmpfs", "none", "/run")
    commands = f"""link set lo up
        link add bridge address {mac(254)} type bridge
        address add {LAB}/24 dev bridge
        link set bridge up"""
    run("ip", "-batch", "-", stdin=commands + "\n")


def mac(number: int) -> str:
    return f"02:00:00:00:00:{number:02x}"


class Machine:
    def __init__(self, name: str, number: int, folder: Path) -> None:
        self.name, self.number, self.folder = name, number, folder
        self.address = f"{SUBNET}.{number}"
        self.programs: dict[str, subprocess.Popen[bytes]] = {}
        folder.mkdir(parents=True, exist_ok=True)
        self.plug_in()

    def plug_in(self) -> None:
        # With fixed neighbours, a silent host never turns into a "no route" error.
        # The link is up by then, so the answer to a host's packet may have made its entry already.
        inside = "".join(
            f"neigh replace {SUBNET}.{n} lladdr {mac(n)} dev eth0\n" for n in (1, 2, 3)
        )
        inside += "".join(f"route add {address} via {LAB}\n" for address in (*ZONES, ROUTED))
        self.attach(f"link set {self.name} master bridge up\n", inside)

    def attach(self, outside: str, inside: str) -> None:
        """Makes the namespace and its link, and then gives `ip` these commands at each end."""
        name = self.name
        link = f"""netns add {name}
            link add {name} type veth peer name eth0 address {mac(self.number)} netns {name}\n"""
        up = f"link set lo up\naddress add {self.address}/24 dev eth0\nlink set eth0 up\n"
        run("ip", "-batch", "-", stdin=link + outside)
        run("ip", "-netns", name, "-batch", "-", stdin=up + inside)

    def unplug(self) -> None:
        run("ip", "link", "set", self.name, "nomaster")

    def inside(self, *command: str | Path) -> list[str | Path]:
        return ["nsenter", f"--net=/run/netns/{self.name}", *command]

    def raise_firewall(self) -> None:
        """It replaces any other rules."""
        run(*self.inside("nft", f"flush ruleset; {FIREWALL}"))

    def ignore(self, address: str) -> None:
        """Drops what comes from there, until the firewall is raised again."""
        run(*self.inside("nft", f"add rule ip f i ip saddr {address} drop"))

    def start(self, program: str, *command: str | Path) -> None:
        with (self.folder / f"{program}.log").open("a") as log:
            self.programs[program] = subprocess.Popen(
                self.inside(*command), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def family(self, program: str) -> list[int]:
        """The program's process, and then its descendants."""
        pids = [self.programs[program].pid]
        for pid in pids:
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                with suppress(OSError):
                    pids += map(int, children.read_text().split())
        return pids

    def kill(self, program: str) -> None:
        pids, process = self.family(program), self.programs.pop(program)
        send(pids, signal.SIGKILL)
        process.wait()

    def lose_power(self) -> None:
        """Nothing more leaves it, and it comes back with a new network stack and no program."""
        self.unplug()
        for program in list(self.programs):
            self.kill(program)
        run("ip", "link", "delete", self.name)
        run("ip", "netns", "delete", self.name)

    def connections(self, program: str) -> set[str]:
        """The inode of each socket that is connected to one of the cluster's addresses."""
        cluster = tuple(socket.inet_aton(address)[::-1].hex().upper() for address in CLUSTER)
        net = Path(f"/proc/{self.programs[program].pid}/net")
        rows = [
            row.split() for t in ("tcp", "tcp6") for row in (net / t).read_text().splitlines()[1:]
        ]
        return {
            row[9]
            for row in rows
            if row[3] == ESTABLISHED and row[2].split(":")[0].endswith(cluster)
        }


def announce(host: Machine) -> None:
    """Tells every machine where the floating address is, as a gratuitous ARP would."""
    for other in Path("/run/netns").iterdir():
        entry = (FLOATING, "lladdr", mac(host.number), "dev", "eth0")
        run("ip", "-netns", other.name, "neighbour", "replace", *entry)


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
