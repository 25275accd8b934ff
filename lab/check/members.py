"""Changes the members of a cluster of five while the check runs.

The lab has no machines to spare, so each newcomer takes the old machine's address and disk.
Only its certificate and its generation are new.
"""

import random
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import upgrade
from plan import UPGRADE_S
from record import Json

# The lab reads the store with host 1's certificate.
REPLACEABLE = (2, 3, 4, 5)
GAP_S = 10
# A replacement is one failure, from its start until the newcomer votes.
BEFORE_S, AFTER_S = 4, 10
PATIENCE_S = 60


def has_room(faults: list[Json], at_s: float) -> bool:
    """Whether one more machine can fail at about `at_s`, with three left."""
    near = [f for f in faults if -BEFORE_S - f.get("for_s", 0) < f["at_s"] - at_s < AFTER_S]
    return len(near) <= 1 and all(fault["target"] != "store_majority" for fault in near)


def name(member: int) -> str:
    return f"host-{member}" if member <= 3 else f"arbiter-{member}"


class Changer:
    def __init__(self, folder: Path, picket: str, note: Callable[..., None]) -> None:
        self.folder, self.picket, self.note = folder, picket, note
        self.cluster = folder / "hosts"
        settings = tomllib.loads((self.cluster / "host-1/picket.toml").read_text())["cluster"]
        self.addresses = dict(enumerate(settings["hosts"] + settings["arbiters"], 1))

    def run(self, load_start: float, load_end: float) -> None:
        """Removes and adds the arbiters before the first fault, and then replaces machines."""
        faults = tomllib.loads((self.folder / "workload.toml").read_text()).get("faults", [])
        if time.time() < load_start + UPGRADE_S - 2 * AFTER_S:
            self.change([], "remove-arbiters")
            self.change([4, 5], "add-arbiters", f"{self.addresses[4]},{self.addresses[5]}")
        while time.time() < load_end - 2 * AFTER_S:
            if has_room(faults, time.time() - load_start):
                member = random.choice(REPLACEABLE)
                self.change([member], "replace", name(member), self.addresses[member])
                time.sleep(GAP_S)
            time.sleep(0.5)

    def change(self, newcomers: list[int], *words: str) -> None:
        """Repeats the command until it succeeds. Gives up a replacement refused at once."""
        start, waiting, error = time.time(), list(newcomers), None
        with tempfile.TemporaryDirectory(dir=self.folder) as out:
            flags = ["--authority-key", str(self.cluster / "ca.key"), "--out", out]
            command = [self.picket, "members", *words, *flags * bool(newcomers)]
            while time.time() < start + PATIENCE_S:
                with subprocess.Popen(
                    command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
                ) as running:
                    while running.poll() is None and time.time() < start + PATIENCE_S:
                        if waiting and (written := Path(out, name(waiting[0]))).exists():
                            self.install(waiting.pop(0), written)
                        time.sleep(0.05)
                    running.kill()
                    said = running.communicate()[1].decode().strip()
                error = (said or f"no end in {PATIENCE_S} s") if running.returncode else None
                if not error:
                    break
                if words[0] == "replace" and waiting:
                    return
                time.sleep(1)
        self.note("change", 1, start, asked=newcomers, answer=words[0], error=error)

    def install(self, member: int, written: Path) -> None:
        own = self.cluster / name(member)
        generation = tomllib.loads((written / "picket.toml").read_text())["generation"]
        settings = re.sub(r"\Ageneration = .*\n", "", (own / "picket.toml").read_text())
        (own / "picket.toml").write_text(f"generation = {generation}\n{settings}")
        for file in ("host.crt", "host.key"):
            shutil.copy(written / file, own / file)
        for service in ("node", "store"):
            # A removed arbiter has stopped by itself, and none has an instance.
            with suppress(TimeoutError, ProcessLookupError):
                upgrade.restart(self.folder, member, service)
