"""When service is due, case by case from docs/internals/promises.md."""

import unittest

from availability import ARBITERS, HOSTS, Fault, Service, stretches

DUE, NONE, UNVOUCHED = Service.DUE, Service.NO_MAJORITY, Service.UNVOUCHED


def fault(action: str, host: int, start: float, end: float, target: str = "host") -> Fault:
    action, _, side = action.partition(" from ")
    asked = {"action": action, "target": target, "from": side or None}
    return Fault.of({"asked": asked, "hosts": [host], "start": start, "end": end})


def at(moment: float, *faults: Fault) -> Service:
    return next(s.service for s in stretches([*faults], 0, 1000) if s.start <= moment < s.end)


GONE = fault("power_loss", 1, 10, 200)


class Contract(unittest.TestCase):
    def test_one_host_down_excuses_nothing_and_two_do(self) -> None:
        second = fault("freeze", 2, 20, 30)
        self.assertEqual([at(t, GONE, second) for t in (15, 25, 35)], [DUE, NONE, DUE])

    def test_an_instance_must_reach_the_peers(self) -> None:
        cuts = [fault("partition from peers", host, 10, 40) for host in (1, 2, 3)]
        self.assertEqual([at(20, *cuts), at(20, *cuts[1:])], [NONE, DUE])

    def test_a_second_power_loss_is_vouched_only_after_a_minute(self) -> None:
        self.assertEqual(at(80, GONE, fault("power_loss", 2, 69, 75)), UNVOUCHED)
        self.assertEqual(at(80, GONE, fault("power_loss", 2, 70, 75)), DUE)

    def test_a_reboot_is_vouched_if_the_missing_member_was_already_down(self) -> None:
        self.assertEqual(at(30, GONE, fault("reboot", 2, 11, 25)), DUE)
        self.assertEqual(at(30, GONE, fault("reboot", 2, 9, 25)), UNVOUCHED)

    def test_the_partner_must_stay_up(self) -> None:
        reboot = fault("reboot", 2, 11, 25)
        self.assertEqual(at(30, GONE, reboot, fault("kill", 3, 15, 16, "member")), UNVOUCHED)
        self.assertEqual(at(30, GONE, reboot, fault("kill", 3, 26, 27, "member")), DUE)

    def test_a_parent_vouches_only_for_an_unchanged_disk(self) -> None:
        for action, service in (("kill", DUE), ("old_disk", UNVOUCHED), ("damage", UNVOUCHED)):
            self.assertEqual(at(30, GONE, fault(action, 2, 20, 25, "member")), service)
        self.assertEqual(at(30, GONE, fault("kill", 2, 20, 25)), UNVOUCHED)

    def test_two_seconds_together_recover_a_member(self) -> None:
        self.assertEqual(at(9.5, fault("wipe_disk", 2, 1, 9), GONE), DUE)
        self.assertEqual(at(30, fault("wipe_disk", 2, 1, 9), GONE), UNVOUCHED)
        self.assertEqual(at(30, fault("wipe_disk", 2, 1, 8), GONE), DUE)

    def test_a_member_that_a_pact_may_have_left_out(self) -> None:
        second = fault("freeze", 2, 59, 90)
        self.assertEqual(at(80, fault("freeze", 1, 8, 70), second), UNVOUCHED)
        self.assertEqual(at(80, fault("freeze", 1, 10, 70), second), DUE)


def of_five(moment: float, *faults: Fault) -> Service:
    found = stretches([*faults], 0, 1000, HOSTS | ARBITERS)
    return next(s.service for s in found if s.start <= moment < s.end)


class WithArbiters(unittest.TestCase):
    def test_two_machines_down_excuse_nothing_and_three_do(self) -> None:
        more = fault("power_loss", 4, 10, 200), fault("power_loss", 2, 20, 30)
        self.assertEqual([of_five(t, GONE, *more) for t in (15, 25, 35)], [DUE, NONE, UNVOUCHED])

    def test_three_others_recover_a_member(self) -> None:
        wiped = fault("wipe_disk", 2, 10, 20)
        self.assertEqual(of_five(30, GONE, wiped, fault("kill", 5, 21, 40)), UNVOUCHED)
        self.assertEqual(of_five(30, GONE, wiped, fault("kill", 5, 22, 40)), DUE)

    def test_a_pact_is_due_a_minute_after_the_second_machine_went(self) -> None:
        gone = GONE, fault("power_loss", 4, 20, 200)
        self.assertEqual(of_five(90, *gone, fault("power_loss", 2, 79, 85)), UNVOUCHED)
        self.assertEqual(of_five(90, *gone, fault("power_loss", 2, 80, 85)), DUE)
