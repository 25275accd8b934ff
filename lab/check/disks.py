"""Empties a service's folder, takes it back in time, or damages it."""

import os
import random
import shutil
import signal
from contextlib import suppress
from pathlib import Path

from services import Service, send


def versions(folder: Path) -> dict[Path, tuple[int, int]]:
    found = {}
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):
            if path.is_file():
                found[path.relative_to(folder)] = path.stat().st_mtime_ns, path.stat().st_size
    return found


def mirror(folder: Path, copy: Path, had: dict[Path, tuple[int, int]]) -> None:
    present = versions(folder)
    for name in had.keys() - present.keys():
        (copy / name).unlink(missing_ok=True)
    for name in (name for name in present if had.get(name) != present[name]):
        (copy / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with suppress(FileNotFoundError):
            shutil.copy(folder / name, copy / name)


def remember(folder: Path, copy: Path, service: Service) -> None:
    """Copies the folder as of one moment. Its writer pauses only for what changed meanwhile."""
    copy.mkdir(parents=True, exist_ok=True)
    first = versions(folder)
    mirror(folder, copy, {})
    paused = service.children() - service.stopped
    send(paused, signal.SIGSTOP)
    try:
        mirror(folder, copy, dict.fromkeys(versions(copy), (0, 0)) | first)
    finally:
        send(paused - service.stopped, signal.SIGCONT)


def damage(folder: Path, rng: random.Random) -> list[str]:
    """Flips one bit in each of some files. Returns where."""
    names = sorted(name for name in versions(folder) if "damaged" not in str(name))
    # Zeros at a file's end may be room that was never used.
    sizes = {name: len((folder / name).read_bytes().rstrip(b"\0")) for name in names}
    names, flipped = [name for name in names if sizes[name]], []
    for name in rng.sample(names, rng.randint(1, len(names))) if names else []:
        offset = rng.randrange(sizes[name])
        with (folder / name).open("r+b", buffering=0) as file:
            byte = os.pread(file.fileno(), 1, offset)[0] ^ 1 << rng.randrange(8)
            os.pwrite(file.fileno(), bytes([byte]), offset)
            os.fsync(file.fileno())
        flipped.append(f"{folder.name}/{name}:{offset}")
    return flipped


def replace(folder: Path, copy: Path) -> None:
    """Leaves in the folder what the copy has, if there is one, safe from a later power loss."""
    for path in folder.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    if copy.exists():
        mirror(copy, folder, {})
    for path in [*folder.rglob("*"), folder]:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
