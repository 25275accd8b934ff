#!/usr/bin/env python3
"""Copies the operators' manual into a folder, for the package, and fails if it has a dead link.

The developers' pages stay behind. A link to a file that does is replaced by that file's name.
"""

import os
import re
import shutil
import sys
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent
# Code comes first, so that nothing within it passes for a link.
CODE_OR_LINK = re.compile(
    r"```.*?```|`[^`]*`|\[(?P<text>(?:`[^`]*`|[^\[\]`])*)\]\((?P<target>[^)\s]+)\)", re.DOTALL
)


def places(source: Path, folder: Path) -> dict[Path, Path]:
    """Where each of the manual's files goes."""
    docs = source / "docs"
    files = (it for it in docs.rglob("*") if it.is_file() and docs / "internals" not in it.parents)
    changelog = {source / "CHANGELOG.md": folder / "CHANGELOG.md"}
    return {it: folder / it.relative_to(docs) for it in files} | changelog


def anchors(page: Path) -> set[str]:
    prose = re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)
    headings = re.findall(r"^#+ (.*)", prose, re.MULTILINE)
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings}


def pack(source: Path, folder: Path) -> list[str]:
    """Returns the dead links."""
    packed, dead = places(source, folder), []

    def relink(page: Path, found: re.Match[str]) -> str:
        if not found["target"] or re.match(r"https?://", found["target"]):
            return found[0]
        name, mark, anchor = found["target"].partition("#")
        target = (page.parent / name).resolve() if name else page
        is_there = target.exists() and target.is_relative_to(source)
        if not is_there or (target in packed and anchor and anchor not in anchors(target)):
            dead.append(f"{page.relative_to(source)}: {found['target']}")
            return found[0]
        if target not in packed:
            return f"{found['text']} (`{target.relative_to(source)}` in the source)"
        path = os.path.relpath(packed[target], packed[page].parent) if name else ""
        return f"[{found['text']}]({path}{mark}{anchor})"

    def relinked(page: Path) -> str:
        return CODE_OR_LINK.sub(lambda found: relink(page, found), page.read_text())

    for file, place in packed.items():
        place.parent.mkdir(parents=True, exist_ok=True)
        if file.suffix == ".md":
            place.write_text(relinked(file))
        else:
            shutil.copyfile(file, place)
    return dead


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("Usage: pack_manual.py FOLDER")
    if links := pack(SOURCE, Path(sys.argv[1])):
        sys.exit("The manual has dead links:\n  " + "\n  ".join(sorted(links)))
