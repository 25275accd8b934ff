"""Runs one host's two services as systemd would, and stops them as a fault demands."""

import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

RESTART_S = 1


def send(pids: set[int], number: signal.Signals) -> None:
    for pid in sorted(pids):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


class Service:
    """A supervisor, and under it the instance or the member. Both outlive this program."""

    def __init__(self, command: list[str], log: Path) -> None:
        self.command, self.log = command, log
        self.pid_file = log.with_suffix(".pid")
        self.pid = int(self.pid_file.read_text()) if self.pid_file.exists() else 0
        self.started: subprocess.Popen[bytes] | None = None
        self.not_before = 0.0
        self.frozen: set[int] | None = None
        self.stopped: set[int] = set()

    def supervisor(self) -> set[int]:
        if self.started:
            return {self.pid} if self.started.poll() is None else set()
        with suppress(OSError):
            if Path(f"/proc/{self.pid}/cmdline").read_text().split("\0")[:-1] == self.command:
                return {self.pid}
        return set()

    def children(self) -> set[int]:
        found: set[int] = set()
        for pid in self.supervisor():
            with suppress(OSError):
                for task in os.listdir(f"/proc/{pid}/task"):
                    with suppress(OSError), open(f"/proc/{pid}/task/{task}/children") as file:
                        found.update(map(int, file.read().split()))
        return found

    def keep_running(self) -> None:
        if self.supervisor():
            self.not_before = time.monotonic() + RESTART_S
        elif time.monotonic() >= self.not_before:
            with self.log.open("a") as log:
                self.started = subprocess.Popen(
                    self.command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            self.pid = self.started.pid
            self.pid_file.write_text(str(self.pid))

    def hold(self, child: str | None, supervisor: str | None, may_start: bool = True) -> None:
        """Keeps each of the two `dead`, `frozen` or running. A frozen child has no successor."""
        children = self.children() if child else set()
        if child != "frozen":
            self.frozen = None
        elif self.frozen is None:
            self.frozen = children
        spared = children & (self.frozen or set())
        stopped = spared | (self.supervisor() if supervisor == "frozen" else set())
        send(self.supervisor() if supervisor == "dead" else set(), signal.SIGKILL)
        send(stopped - self.stopped, signal.SIGSTOP)
        send(children - spared, signal.SIGKILL)
        send(self.stopped - stopped, signal.SIGCONT)
        self.stopped = stopped
        if supervisor or not may_start:
            self.not_before = 0
        else:
            self.keep_running()
