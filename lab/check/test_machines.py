"""The schedule for separate machines, and the means by which a machine strikes itself."""

import random
import signal
import sys
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path

import disks
import firewall
import plan
import schedule
from schedule import OUTSIDE
from services import Service, send
from strike import soon

SECONDS = 1260
# Starts its child again whenever that ends, as both of Picket's supervisors do.
SUPERVISOR = "import subprocess\nwhile True: subprocess.run(['sleep', '60'])"


class Schedule(unittest.TestCase):
    def test_it_has_every_case_and_every_kind_of_fault(self) -> None:
        for seed in range(20):
            entries = schedule.draw(seed, SECONDS, seed)
            self.assertLessEqual(plan.TARGETS.keys(), {entry["action"] for entry in entries})
            for make, at_s in schedule.CASES.items():
                self.assertEqual([entry for entry in make(at_s) if entry not in entries], [])

    def test_one_power_seed_gives_the_same_power_losses(self) -> None:
        first, second = (schedule.draw(seed, SECONDS, 0) for seed in (1, 2))
        self.assertNotEqual(first, second)
        self.assertEqual(*([e for e in it if e["action"] in OUTSIDE] for it in (first, second)))

    def test_no_disk_forgets_while_another_is_in_doubt(self) -> None:
        wipes = [schedule.fault(10 * n, "wipe_disk", "member", n, for_s=1) for n in (1, 2)]
        self.assertEqual(schedule.within_promises(wipes, 100), wipes)
        freeze = schedule.fault(5, "freeze", "host", 3, for_s=30)
        self.assertEqual(schedule.within_promises([freeze, *wipes], 100), [freeze, wipes[0]])


class Firewall(unittest.TestCase):
    def test_a_cut_in_one_direction_spares_the_other_and_the_watchers(self) -> None:
        cut = {"action": "partition", "target": "host", "from": "peers", "direction": "outbound"}
        inbound, outbound = firewall.rules([cut], ["192.0.2.2"], "192.0.2.9").split("chain output")
        self.assertNotIn("drop", inbound)
        self.assertIn("ip daddr 192.0.2.9 tcp sport != { 9736, 9739, 10009 } drop", outbound)
        self.assertNotIn("192.0.2.2", outbound)

    def test_a_lossy_link_drops_only_its_share(self) -> None:
        loss = {"action": "lose_packets", "target": "host", "from": "cluster", "share": 0.2}
        rules = firewall.rules([loss], ["192.0.2.2"], "192.0.2.9")
        self.assertEqual(rules.count("{ 192.0.2.2 } numgen random mod 100 < 20 drop"), 2)
        self.assertEqual(rules.count("drop"), 2)


def is_stopped(pid: int) -> bool:
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


class Services(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.service = Service([sys.executable, "-c", SUPERVISOR], self.folder / "node.log")
        self.addCleanup(self.end)
        self.hold_until(None, None, lambda: bool(self.service.children()))
        [self.child] = self.service.children()

    def end(self) -> None:
        send(self.service.supervisor(), signal.SIGSTOP)
        self.hold_until("dead", "dead", lambda: not self.service.supervisor())

    def hold_until(self, child: str | None, parent: str | None, holds: Callable[[], bool]) -> None:
        def held() -> bool:
            self.service.hold(child, parent)
            return holds()

        self.assertTrue(soon(held))

    def test_a_frozen_child_wakes(self) -> None:
        self.hold_until("frozen", None, lambda: is_stopped(self.child))
        self.assertFalse(is_stopped(self.service.pid))
        self.hold_until(None, None, lambda: not is_stopped(self.child))

    def test_a_killed_child_leaves_its_supervisor(self) -> None:
        supervisor = self.service.supervisor()
        self.hold_until("dead", None, lambda: self.child not in self.service.children())
        self.assertEqual(self.service.supervisor(), supervisor)

    def test_a_later_program_adopts_the_service(self) -> None:
        self.assertEqual(Service(self.service.command, self.service.log).children(), {self.child})

    def test_damage_is_one_bit(self) -> None:
        (data := self.folder / "data").mkdir()
        (data / "mark").write_bytes(b"\xff" * 4 + bytes(100))
        disks.damage(data, random.Random(1))
        self.assertEqual(int.from_bytes((data / "mark").read_bytes()).bit_count(), 31)

    def test_a_disk_goes_back_in_time_and_is_wiped(self) -> None:
        data, copy = self.folder / "data", self.folder / "copy"
        (data / "wal").mkdir(parents=True)
        (data / "wal" / "0").write_text("old")
        disks.remember(data, copy, self.service)
        (data / "wal" / "0").write_text("new")
        (data / "later").touch()
        disks.replace(data, copy)
        self.assertEqual([*disks.versions(data)], [Path("wal/0")])
        self.assertEqual((data / "wal" / "0").read_text(), "old")
        disks.replace(data, self.folder / "no copy")
        self.assertEqual([*data.iterdir()], [])
