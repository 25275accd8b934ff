"""Gives each of the lab's hosts a program of its own, and replaces those as a package would."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from availability import HOSTS

STEP_S = 30
# The lab starts one program for all hosts, and names the host only in the configuration's path.
DISPATCH = """#!/bin/sh
case "$*" in *host-2/*) n=2 ;; *host-3/*) n=3 ;; *) n=1 ;; esac
exec "${0%/*}/picket-$n" "$@"
"""


def prepare(folder: Path, program: Path) -> Path:
    """Installs `program` on every host. Returns what the lab should run."""
    dispatch = folder / "programs" / "picket"
    dispatch.parent.mkdir()
    dispatch.write_text(DISPATCH)
    dispatch.chmod(0o755)
    for host in HOSTS:
        install(folder, host, program)
    return dispatch


def installed(folder: Path, host: int) -> Path:
    return folder / "programs" / f"picket-{host}"


def install(folder: Path, host: int, program: Path) -> None:
    os.replace(shutil.copy(program, folder / "programs" / "draft"), installed(folder, host))


def supervisor(folder: Path, host: int, service: str) -> int | None:
    wanted = f"{installed(folder, host)}\0{service}\0--config\0".encode()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            pid = int(process.name)
            if (process / "cmdline").read_bytes().startswith(wanted) and os.getsid(pid) == pid:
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


def is_on_etcd(folder: Path) -> bool:
    return (folder / "hosts" / "host-1" / "data" / "store" / "etcd").exists()


def migrate(folder: Path, program: Path) -> str | None:
    """The runbook's upgrade from 0.3.0. Returns the command's error."""
    stacks = {host: supervisor(folder, host, "store") for host in HOSTS}

    def on(host: int, *flags: str) -> list[str]:
        config = folder / "hosts" / f"host-{host}" / "picket.toml"
        enter = ["nsenter", "--net", "--target", str(stacks[host])]
        return [*enter, str(installed(folder, host)), "migrate", *flags, "--config", str(config)]

    for host in HOSTS:
        install(folder, host, program)
    helpers = [subprocess.Popen(on(host, "--when-asked")) for host in HOSTS]
    try:
        done = subprocess.run(on(1), check=False, capture_output=True, text=True, timeout=STEP_S)
    except subprocess.TimeoutExpired:
        return f"`picket migrate` did not end in {STEP_S} s"
    finally:
        for helper in helpers:
            helper.kill()
            helper.wait()
    return done.stderr.strip() if done.returncode else None
