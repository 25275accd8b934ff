"""The last release is rolled forward, back and forward under load, and then left for good."""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster import SERVICES
from load import Load, Payment
from machines import Machine, expect, run
from streams import MOST_WAIT_S, Streams

RENEWED_WITHIN_S = 25


class Upgrade:
    def __init__(self, trial: Streams, old: Path, new: Path) -> None:
        self.trial, self.picket, self.old, self.new = trial, trial.picket, old, new
        # Whose connection ended, and between which times.
        self.resets: list[tuple[str, float, float]] = []

    def all(self) -> dict[str, Callable[[], str]]:
        return {
            "rolling forward": partial(self.roll, "forward", self.new),
            "rolling back": partial(self.roll, "back", self.old),
            "rolling forward again": partial(self.roll, "again", self.new),
            "raising the level": self.raise_level,
        }

    def roll(self, name: str, program: Path) -> str:
        """By the runbook. After each host's turn, every host takes over, and one crashes."""
        picket = self.picket
        self.resets.clear()
        with self.trial.paying(name, may_end=True) as load:
            while waiting := [h for h in self.active_last() if picket.program_of(h) != program]:
                host = waiting[0]
                self.step(load, f"{host.name}'s turn", partial(self.install, host, program))
                for heir in self.active_last():
                    self.step(load, f"handover to {heir.name}", partial(self.hand_over, heir))
                self.step(load, "crash", self.crash)
        picket.program = program
        odd = [p.invoice.hash for p in load.payments if not (p.is_paid or self.met_reset(p))]
        expect(not odd, f"{odd} failed while their payers kept their connections")
        expect(all(p.end - p.start < MOST_WAIT_S for p in load.payments), load.summary())
        return f"{load.summary()}; {len(self.resets)} connections ended"

    def active_last(self) -> list[Machine]:
        active = self.picket.active()
        return sorted(self.picket.hosts, key=lambda host: host is active)

    def step(self, load: Load, what: str, act: Callable[[], None]) -> None:
        """Below level 4 a takeover ends busy connections."""
        start = time.monotonic()
        act()
        ended = self.trial.recover(load, what, start, may_end=True)
        self.resets += [(name, start, time.monotonic()) for name in ended]

    def met_reset(self, payment: Payment) -> bool:
        return any(
            name == payment.payer.name and payment.start < end and payment.end > start
            for name, start, end in self.resets
        )

    def install(self, host: Machine, program: Path) -> None:
        if program == self.new:
            run(*host.inside(program, "upgrade", "check", "--config", host.folder / "picket.toml"))
        self.picket.installed = {**self.picket.installed, host: program}
        for service in SERVICES:
            host.programs[service].terminate()
            host.programs[service].wait()
            self.picket.start(host, service)
            self.picket.wait_until_whole()

    def hand_over(self, heir: Machine) -> None:
        self.picket.ask("handover", "--to", heir.number)
        expect(self.picket.active() is heir, f"{heir.name} did not take over")

    def crash(self) -> None:
        self.trial.strike(self.picket.active(), "crash")

    def raise_level(self) -> str:
        """No peer has a feature that the level adds, so none is hung up on."""
        with self.trial.paying("finish") as load:
            start = time.monotonic()
            self.picket.ask("upgrade", "finish")
            time.sleep(RENEWED_WITHIN_S)
            self.trial.recover(load, "upgrade finish", start)
        return load.summary()
