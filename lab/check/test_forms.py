"""The checks that only some forms of a run have, each on the sample with its subject written in."""

import tomllib
import unittest
from unittest.mock import patch

import api
import closes
import doubt
import forms
import money
import past
import plan
from record import Call, Json
from test_promises import END, START, TRUE, Doctored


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
        self.calls["in doubt"], self.end["faults"] = [call("in doubt", 7)], []
        self.caught_by(doubt.only_with_cause)

    def test_only_a_doubt_that_was_shown_and_had_a_cause_holds_a_forward(self) -> None:
        record = self.doctored()
        named = next(close.channel for close in closes.confirmed(record))
        closed, htlc = record.spenders[named.funding].at, next(iter(TRUE.wire.incoming.values()))
        for shown, causes, is_held in (
            (7, [(closed, END)], True),
            (0, [(closed, END)], False),
            (7, [], False),
            (7, [(closed + 10, END)], False),
        ):
            self.calls["in doubt"] = [call("in doubt", shown)]
            with patch("doubt.causes", return_value=causes):
                self.assertEqual(doubt.holds(record, htlc, named), is_held)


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
