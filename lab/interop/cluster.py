"""A Picket cluster, set up by the install guide and run through its command line."""

import json
import os
import re
import shutil
from collections.abc import Mapping
from pathlib import Path

import bitcoind
from hub import Hub
from machines import FLOATING, ROUTED, SUBNET, ZONES, Machine, run, until
from peer import PORT, Peer
from web import Json
from zones import Router, Spreader, Zone

SERVICES = ("store", "node")


class Cluster(Hub):
    # In a rolling upgrade, what the hosts that have had their turn run.
    installed: Mapping[Machine, Path] = {}

    def __init__(
        self,
        program: Path,
        folder: Path,
        floats: bool,
        resumes: bool,
        routed: bool = False,
        moving_in: bool = False,
        anycast: bool = False,
    ) -> None:
        self.program, self.resumes = program, resumes
        self.version = run(program, "--version").strip()
        addresses = ZONES if routed else [f"{SUBNET}.{n}" for n in (1, 2, 3)]
        segment = f"--floating-address={FLOATING}/24" if floats else "--no-floating-address"
        entry = "anycast" if anycast else "routed"
        run(
            *(program, "init", "--out", folder, "--network", "regtest", "--data-dir", "data"),
            *("--hosts", ",".join(addresses), "--chain"),
            f"http://{bitcoind.USER}:{bitcoind.PASSWORD}@{bitcoind.ADDRESS}:{bitcoind.PORT}",
            *([f"--entry={entry}", f"--entry-address={ROUTED}"] if routed else [segment]),
            *["--moving-in", "--seal"] * moving_in,
        )
        if moving_in:
            # As systemd gives it, to the services and to the commands.
            shutil.copy(folder / "unseal.key", folder / "picket.unseal")
            os.environ["CREDENTIALS_DIRECTORY"] = str(folder)
        kind = Zone if routed else Machine
        self.hosts = [kind(f"host-{n}", n, folder / f"host-{n}") for n in (1, 2, 3)]
        zones = [host for host in self.hosts if isinstance(host, Zone)]
        self.router = Router(zones) if zones and not anycast else None
        if anycast:
            Spreader(zones)
        for host in self.hosts:
            config = host.folder / "picket.toml"
            setting = f"resume_sessions = {json.dumps(resumes)}"
            config.write_text(re.sub(r"(?m)^#? ?resume_sessions = .*", setting, config.read_text()))
            run(*host.inside(program, "store", "init", "--config", config))
            self.boot(host)
        self.wait_until_whole()
        # LND brings its own id and fees.
        if not moving_in:
            self.id = self.ask("id")[0]["node_id"]
            until("the settings", lambda: self.ask("settings", "set", "fees.rate_ppm=0"))

    def boot(self, host: Machine) -> None:
        for service in SERVICES:
            self.start(host, service)

    def program_of(self, host: Machine) -> Path:
        return self.installed.get(host, self.program)

    def start(self, host: Machine, service: str) -> None:
        host.start(service, self.program_of(host), service, "--config", host.folder / "picket.toml")

    def mend(self) -> None:
        """Brings back each host that has lost power."""
        for host in self.hosts:
            if not host.programs:
                host.plug_in()
                self.boot(host)
        self.wait_until_whole()

    def ask(self, *words: str | int) -> list[Json]:
        config = self.hosts[0].folder / "picket.toml"
        return list(json.loads(run(self.program, *map(str, words), "--json", "--config", config)))

    def check_copy(self) -> None:
        """Of the sealed seed and the imported keys."""
        host = self.hosts[0].folder
        safe = shutil.copytree(host, host.with_name("safe"), ignore=shutil.ignore_patterns("data"))
        files = ("--config", safe / "picket.toml", "--key", host.with_name("recovery.key"))
        code = run(self.program, "seed", "check", *files).split()[-1]
        until("the copy's code", lambda: self.ask("settings", "set", code))

    def active(self) -> Machine:
        def look() -> Machine | None:
            roles = [row["role"] for row in self.ask("status")]
            return self.hosts[roles.index("active")] if "active" in roles else None

        return until("an active instance", look)

    def address(self) -> str:
        uris = [row["uri"].split("@")[1].split(":")[0] for row in self.ask("id")]
        return next((it for it in uris if it in (FLOATING, ROUTED)), None) or self.active().address

    def wait_until_whole(self) -> None:
        def is_whole() -> bool:
            run(self.program, "store", "status", "--config", self.hosts[0].folder / "picket.toml")
            roles = sorted(row["role"] for row in self.ask("status"))
            return roles == ["active", "standby", "standby"]

        until("an active and two standbys", is_whole)

    def channel(self, short_id: str) -> Json | None:
        return next((row for row in self.ask("channels") if row["channel"] == short_id), None)

    def refusals(self) -> list[Json]:
        return self.ask("failures", "--reason", "ours")

    def has_channel(self, short_id: str) -> bool:
        return self.channel(short_id) is not None

    def new_address(self) -> str:
        """A node that has only just started has not reached its chain source."""
        return str(until("an address", lambda: self.ask("wallet", "address"))[0]["address"])

    def is_funded(self) -> bool:
        return bool(self.ask("wallet")[0]["confirmed_sat"])

    def open(self, peer: Peer, capacity_sat: int, push_sat: int, *options: str) -> None:
        uri = f"{peer.id}@{peer.machine.address}:{PORT}"
        self.ask("open", uri, capacity_sat, "--push-sat", push_sat, *options)

    def instance(self, host: Machine) -> list[int]:
        """Not its supervisor."""
        return host.family("node")[1:]

    def logged(self, text: str) -> list[str]:
        logs = [(host.folder / "node.log").read_text() for host in self.hosts]
        return [line for log in logs for line in log.splitlines() if text in line]

    def knows(self, peer: Peer) -> bool:
        return any(row["peer"] == peer.id and row["alias"] for row in self.ask("peers"))
