"""The checks that only some forms of a run have, each on the sample with its subject written in."""

import tomllib
import unittest
from dataclasses import replace
from itertools import chain
from unittest.mock import patch

import api
import closes
import doubt
import epochs
import forms
import money
import past
import plan
import service
from allowance import is_healthy
from availability import Span
from record import Call, Json, Record
from test_promises import END, KIND, LINK, START, TIME, TRUE, Doctored
from wire import NODE, REESTABLISH, Wire


def call(what: str, answer: Json, asked: Json = None, error: str | None = None) -> Call:
    return Call(what, TRUE.hosts[0], START, END, answer, asked, error)


class Special(Doctored):
    def test_a_forward_may_take_only_a_channel_with_the_same_peer(self) -> None:
        def siblings(i: int) -> list[int]:
            peer = TRUE.channels[i].peer
            return [j for j, c in enumerate(TRUE.channels) if j != i and c.peer == peer]

        payment = next(
            p for p in self.end["payments"] if TRUE.wire.outgoing.get(p[0]) and siblings(p[2])
        )
        payment[2] = siblings(payment[2])[0]
        result = money.siblings_stand_in(self.doctored())
        self.assertEqual((result.examined, result.breaches), (1, []))
        payment[2] = payment[1]
        self.caught_by(money.siblings_stand_in)

    def test_old_forwards_that_change_or_are_missing(self) -> None:
        for answers, breaches in (
            ([[2200, "a"], [2200, "a"]], 0),
            ([[2200, "a"], [2200, "b"]], 1),
            ([[0, "a"], [0, "a"]], 2),
        ):
            self.calls["past"] = [call("past", answer, "a period") for answer in answers]
            self.assertEqual(len(past.stays_the_same(self.doctored()).breaches), breaches)

    def test_a_change_of_members_that_fails(self) -> None:
        self.calls["change"] = [call("change", "add-arbiters", [4, 5])]
        self.assertEqual(api.members_change(self.doctored()).breaches, [])
        self.calls["change"] = [call("change", "add-arbiters", [4, 5], "no end in 60 s")]
        self.caught_by(api.members_change)

    def test_a_change_of_members_with_several_takeovers(self) -> None:
        self.calls["change"], self.end["faults"] = [call("change", "add-arbiters", [4, 5])], []
        self.caught_by(api.members_change)

    def test_a_doubt_with_no_restart(self) -> None:
        self.calls["in doubt"], self.end["faults"] = [call("in doubt", {"1x1x0": True})], []
        self.caught_by(doubt.only_with_cause)
        self.calls["in doubt"] = [call("in doubt", {"1x1x0": False})]
        self.assertEqual(doubt.only_with_cause(self.doctored()).breaches, [])

    def test_a_greeting_through_a_relay_that_outlasts_its_epoch(self) -> None:
        line = self.said(NODE, REESTABLISH)[0]
        over = min(at for at in epochs.first_known(TRUE).values() if at > float(line[TIME]) + 1)
        late = Wire(" ".join(x) for x in [*self.lines, [str(over + 0.1), *line[LINK:]]])
        resumed = [str(over + 0.1), *line[LINK:KIND], "0", "00", "x"]
        carried_on = Wire(" ".join(x) for x in [*self.lines, resumed])
        for entry in ("routed", "proxy", "own"):
            with self.subTest(entry), patch.object(Record, "entry", entry):
                for wire, breaches in ((late, 1), (carried_on, 0)):
                    record = Record(TRUE.start, self.end, wire, self.calls)
                    self.assertEqual(len(epochs.superseded_is_silent(record).breaches), breaches)


class StandIn(Doctored):
    """Payers name a channel, and another carries all of its payments."""

    def setUp(self) -> None:
        super().setUp()
        self.cut = cut = self.doctored()
        self.named = next(c for c in cut.channels if c.facts["class"] == "router" and is_healthy(c))
        sibling = replace(self.named)
        for htlc in chain(cut.wire.incoming.values(), *cut.wire.outgoing.values()):
            if htlc.channel is self.named:
                self.drain, htlc.channel = replace(htlc, offered=START), sibling
        for payment in self.end["payments"]:
            if cut.channels[payment[1]] is self.named:
                payment[1] = payment[2]

    def is_caught(self) -> bool:
        return bool(service.most_channels_forward(self.cut).breaches)

    def test_a_channel_with_a_balance_must_forward_itself(self) -> None:
        self.assertTrue(self.is_caught())

    def test_a_drained_one_need_not(self) -> None:
        self.cut.drained = {"": [replace(self.drain, settled=True)]}
        self.assertFalse(self.is_caught())

    def test_a_drained_one_must_be_reestablished(self) -> None:
        self.cut.drained = {"": [replace(self.drain, settled=True)]}
        self.named.links = set()
        self.assertTrue(self.is_caught())


class Doubt(Doctored):
    """A peer cheats in an outage, with the last state that it revoked, and a forward waits."""

    def setUp(self) -> None:
        super().setUp()
        self.cut = self.doctored()
        self.named = closes.confirmed(self.cut)[0].channel
        self.closed = self.cut.spenders[self.named.funding].at

    def is_held(self, outages: list[Span], *polls: tuple[float, dict[str, bool]]) -> bool:
        """Times count from the close."""
        at = self.closed
        self.calls["in doubt"] = [Call("in doubt", "", at + s, at + s, told) for s, told in polls]
        with patch("doubt.causes", return_value=[(at + a, at + b) for a, b in outages]):
            return doubt.holds(self.cut, next(iter(TRUE.wire.incoming.values())), self.named)

    def test_the_channel_was_in_doubt_until_it_closed(self) -> None:
        self.assertTrue(self.is_held([(0, 5)], (6, {self.named.name: True}), (9, {})))

    def test_it_had_closed_before_any_host_could_show_the_doubt(self) -> None:
        self.assertTrue(self.is_held([(0, 5)], (6, {"other": True})))

    def test_only_another_channel_was_in_doubt(self) -> None:
        self.assertFalse(self.is_held([(0, 5)], (6, {self.named.name: False, "other": True})))

    def test_its_doubt_ended(self) -> None:
        name = self.named.name
        self.assertFalse(self.is_held([(0, 5)], (6, {name: True}), (9, {name: False})))

    def test_the_doubt_was_of_a_later_outage(self) -> None:
        self.assertFalse(self.is_held([(0, 5), (30, 35)], (6, {}), (36, {"other": True})))

    def test_the_doubt_was_left_from_an_earlier_outage(self) -> None:
        self.assertFalse(self.is_held([(0, 5)], (-3, {"other": True}), (6, {"other": True})))

    def test_no_doubt_was_shown_or_it_had_no_cause_before_the_close(self) -> None:
        self.assertFalse(self.is_held([(0, 5)], (6, {})))
        self.assertFalse(self.is_held([], (6, {"other": True})))
        self.assertFalse(self.is_held([(10, 15)], (16, {"other": True})))


class Forms(unittest.TestCase):
    def test_every_layout_runs_on_the_shipped_limits(self) -> None:
        for entry in (None, *plan.ENTRIES):
            workload = tomllib.loads(plan.workload(1, 100, plan.Form(entry, arbiters=True)))
            self.assertTrue(workload["default_limits"])
            self.assertEqual(workload["hosts"].get("entry"), entry)

    def test_the_summary_tells_each_verdict(self) -> None:
        output = "| A | safety | 1,200 | 0 |  |\n| B | timing | 9 | 2 | worst 11 s |\n"
        output += "| C | safety | 0 | untested |  |\nFAILED: takeovers: a channel closed\n"
        verdicts = [verdict for verdict, _, _ in forms.lines(output, 1)]
        self.assertEqual(verdicts, ["kept", "BROKEN", "UNTESTED", "BROKEN", "FAILED"])
