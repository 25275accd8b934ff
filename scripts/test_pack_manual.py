"""The package's manual has no dead link."""

import tempfile
import unittest
from pathlib import Path

from pack_manual import SOURCE, pack


class PackedManual(unittest.TestCase):
    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.out = self.root / "out"

    def pack_with(self, page: str) -> list[str]:
        pages = {
            "CHANGELOG.md": "## 1.0\n[Start](docs/operating/start.md#start-picket-now)",
            "docs/internals/store.md": "# The store",
            "docs/operating/start.md": f"# Start `picket`, now\n```\n# a comment\n```\n{page}",
        }
        for name, text in pages.items():
            (self.root / name).parent.mkdir(parents=True, exist_ok=True)
            (self.root / name).write_text(text)
        return pack(self.root, self.out)

    def test_this_manual_has_no_dead_link(self) -> None:
        self.assertEqual(pack(SOURCE, self.out), [])

    def test_a_missing_page_or_heading_is_dead(self) -> None:
        targets = ["gone.md", "#a-comment", "../../CHANGELOG.md#2", "../internals/gone.md"]
        dead = self.pack_with(" ".join(f"[a `b[0]`\nc]({it})" for it in targets))
        self.assertEqual(dead, [f"docs/operating/start.md: {it}" for it in targets])

    def test_links_follow_a_page_that_moves_and_name_one_that_stays_behind(self) -> None:
        page = "[new](../../CHANGELOG.md#10), [how](../internals/store.md), `[code](x)`"
        self.assertEqual(self.pack_with(page), [])
        self.assertEqual(
            (self.out / "operating/start.md").read_text().splitlines()[-1],
            "[new](../CHANGELOG.md#10), how (`docs/internals/store.md` in the source), `[code](x)`",
        )
        changelog = (self.out / "CHANGELOG.md").read_text()
        self.assertIn("(operating/start.md#start-picket-now)", changelog)
        self.assertFalse((self.out / "internals").exists())
