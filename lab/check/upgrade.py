"""Gives each of the lab's hosts a program of its own, and replaces those as a package would."""

import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

from availability import ARBITERS, HOSTS

STEP_S = 30
# The lab starts one program for all hosts, and names the host only in the configuration's path.
# It also asks what the wallet needs, by a command that the last release lacks.
DISPATCH = """#!/bin/sh
for n in 5 4 3 2 1; do case "$*" in *-$n/picket.toml*) break ;; esac; done
case "$*" in *"wallet peak"*) n=new ;; esac
[ "$1" != init ] || set -- "$@" SOURCES
exec "${0%/*}/picket-$n" "$@"
"""


def prepare(folder: Path, first: Path, successor: Path, sources: str) -> Path:
    """Installs `first` on every machine, with more chain `sources`. Returns the lab's program."""
    dispatch = folder / "programs" / "picket"
    dispatch.parent.mkdir()
    dispatch.write_text(DISPATCH.replace("SOURCES", sources))
    dispatch.chmod(0o755)
    for name, program in (("old", first), ("new", successor)):
        dispatch.with_name(f"picket-{name}").symlink_to(program.resolve())
    for host in HOSTS | ARBITERS:
        install(folder, host, first)
    return dispatch


def predecessor(folder: Path) -> Path:
    return (folder / "programs" / "picket-old").resolve()


def installed(folder: Path, host: int) -> Path:
    return folder / "programs" / f"picket-{host}"


def install(folder: Path, host: int, program: Path) -> None:
    os.replace(shutil.copy(program, folder / "programs" / "draft"), installed(folder, host))


def supervisor(folder: Path, host: int, service: str) -> int | None:
    machine = f"host-{host}" if host in HOSTS else f"arbiter-{host}"
    wanted = f"\0{service}\0--config\0{folder / 'hosts' / machine}/".encode()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            pid = int(process.name)
            if wanted in (process / "cmdline").read_bytes() and os.getsid(pid) == pid:
                return pid
    return None


def restart(folder: Path, host: int, service: str) -> None:
    """Stops a service, and waits until the lab has started the installed program in its place."""
    old = supervisor(folder, host, service)
    if old is None:
        raise TimeoutError(f"no `picket {service}` runs")
    os.kill(old, signal.SIGTERM)
    for _ in range(STEP_S * 10):
        time.sleep(0.1)
        if supervisor(folder, host, service) not in (old, None):
            return
    raise TimeoutError(f"`picket {service}` did not restart in {STEP_S} s")
