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
import promises
import service
import survival
from allowance import is_healthy
from finding import Result
from record import Call, Json, Record
from test_promises import END, LINK, START, TIME, TRUE, Doctored
from wire import NODE, REESTABLISH, Connection

# The sample is older than the capture.
CAPTURED: list[Json] = [
    [c.host, c.first, c.first]
    for c in TRUE.wire.connections.values()
    if c.first < TRUE.end["drained"]
]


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
        self.calls["in doubt"] = [call("in doubt", 0)]
        self.assertEqual(doubt.only_with_cause(self.doctored()).breaches, [])

    def test_a_doubt_excuses_no_wait_for_a_closed_channel(self) -> None:
        cut = self.doctored()
        named = closes.confirmed(cut)[0].channel
        closed = cut.spenders[named.funding].at
        incoming = next(money.payments(cut))[0]
        number, payment = next(x for x in enumerate(self.end["payments"]) if incoming.hash in x[1])
        payment[2], incoming.settled = cut.channels.index(named), None
        cut.wire.outgoing.pop(incoming.hash, None)
        self.calls["in doubt"] = [Call("in doubt", "", closed + 6, closed + 6, 7)]
        with patch("doubt.causes", return_value=[(closed, closed + 5)]):
            self.assertFalse(closes.endings(cut)[number].is_right)

    def silence_behind(self, entry: str, senders: list[Json], resumed: int = 0) -> list[str]:
        """The last `resumed` of `senders` carry on a connection that another began."""
        self.end["senders"] = senders
        self.end["greetings"] = [first for _, first, _ in senders[: len(senders) - resumed]]
        with patch.object(Record, "entry", entry):
            return epochs.superseded_is_silent(self.doctored()).breaches

    def test_late_packets_of_a_host_that_a_relay_hides(self) -> None:
        over, host = min((end, host) for host, own in epochs.terms(TRUE).items() for _, end in own)
        for last, breaches in ((over, 0), (over + 0.1, 1)):
            found = self.silence_behind("routed", [*CAPTURED, [host, START, last]])
            self.assertEqual(len(found), breaches)

    def test_a_greeting_through_a_relay_is_dated_by_its_packet_and_not_by_a_late_read(self) -> None:
        line = self.said(NODE, REESTABLISH)[0]
        over = min(at for at in epochs.first_known(TRUE).values() if at > float(line[TIME]) + 1)
        self.lines.append([str(over + 0.1), *line[LINK:]])
        greeted = TRUE.wire.connections[line[LINK]]
        late = [greeted.host, greeted.first, over + 0.1]
        for entry in ("routed", "proxy", "own"):
            with self.subTest(entry):
                self.assertEqual(self.silence_behind(entry, CAPTURED), [])
                self.assertEqual(len(self.silence_behind(entry, [*CAPTURED, late])), 1)

    def test_a_hidden_connection_that_the_capture_lacks(self) -> None:
        self.assertIn("the capture lacks", self.silence_behind("proxy", CAPTURED[1:])[0])

    def test_neither_a_resumed_socket_nor_a_later_connection_stands_in_for_it(self) -> None:
        first, *others = sorted(CAPTURED, key=lambda span: span[1])
        self.assertTrue(self.silence_behind("routed", [*others, first], resumed=1))
        self.assertTrue(self.silence_behind("routed", [*others, others[-1]]))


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


class Forms(unittest.TestCase):
    def test_every_plan_takes_the_quorum_away_for_long_enough_to_judge(self) -> None:
        for seed in range(200):
            form = plan.Form(arbiters=seed >= 100)
            faults = tomllib.loads(plan.workload(seed, 180, form))["faults"]
            losses = [f for f in faults if f["target"] == "store_majority" and "sync_ms" not in f]
            self.assertTrue(any(f["for_s"] > service.ONSET_S + 1 for f in losses), seed)

    def test_every_layout_runs_on_the_shipped_limits(self) -> None:
        for entry in (None, *plan.ENTRIES):
            workload = tomllib.loads(plan.workload(1, 100, plan.Form(entry, arbiters=True)))
            self.assertTrue(workload["default_limits"])
            self.assertEqual(workload["hosts"].get("entry"), entry)

    def test_lanes_share_no_core_and_leave_no_form_out(self) -> None:
        names = [*forms.FORMS, *forms.TRIALS]
        for count, side_by_side in ((2, 1), (17, 1), (18, 2), (32, 3), (200, 7)):
            lanes = forms.lanes(names, list(range(count)))
            cores = [core for own, _ in lanes for core in own]
            self.assertEqual((len(lanes), len(cores)), (side_by_side, len(set(cores))))
            self.assertCountEqual([name for _, turns in lanes for name in turns], names)

    def test_a_grey_plan_outlasts_the_limit_with_every_grey_host(self) -> None:
        form = plan.Form("routed", lone_faults=True, grey=True)
        workload = tomllib.loads(plan.workload(1, 400, form))
        greys = [fault for fault in workload["faults"] if "from" in fault]
        kinds = {(f["target"], f["from"], f["direction"], f.get("share", 1)) for f in greys}
        self.assertEqual(kinds, set(plan.GREY))
        self.assertTrue(all(fault["for_s"] > service.LIMIT_S for fault in greys))
        self.assertTrue(workload["peers"][0]["loss_share"])

    def test_the_summary_tells_each_verdict(self) -> None:
        output = "| A | safety | 1,200 | 0 |  |\n| B | timing | 9 | 2 | worst 11 s |\n"
        output += "| C | safety | 0 | untested |  |\nFAILED: takeovers: a channel closed\n"
        verdicts = [verdict for verdict, _, _ in forms.lines(output, 1)]
        self.assertEqual(verdicts, ["kept", "BROKEN", "UNTESTED", "BROKEN", "FAILED"])

    def test_a_form_fails_if_the_lab_was_late_or_a_step_was_left_out(self) -> None:
        kept = "passed: takeovers\n"
        self.assertEqual(forms.lines(kept, 0)[-1][0], "passed")
        for more in ("the harness started 4% of payments late", "NOT RUN: a splice"):
            self.assertEqual(forms.lines(kept + more, 0)[-1][0], "FAILED")


class LoneFault(Doctored):
    """One handover in a calm stretch of the sample."""

    def setUp(self) -> None:
        super().setUp()
        self.enterContext(patch.object(Record, "entry", "routed"))
        self.at = at = START + 2
        handover = {"action": "handover", "target": "active"}
        self.end["faults"] = [{"asked": handover, "hosts": [1], "start": at, "end": at}]
        self.calls["finish"] = [replace(call("finish", []), end=START)]
        self.calls["upgrade"], self.calls["handover"] = [], []

    def test_it_needs_one_machine_and_no_other_fault_near(self) -> None:
        self.assertEqual(survival.lone_faults(self.doctored()), [(self.at, END)])
        self.end["faults"][0]["hosts"] = [1, 2]
        self.assertEqual(survival.lone_faults(self.doctored()), [])
        self.end["faults"] = [self.end["faults"][0] | {"hosts": [1]}] * 2
        self.assertEqual(survival.lone_faults(self.doctored()), [])

    def test_a_new_connection(self) -> None:
        cut = self.doctored()
        peer = next(c.peer for c in cut.channels if c.facts["class"] == "router" and is_healthy(c))
        cut.wire.connections = {"old": Connection(peer, "", START - 1, END)}
        self.assertEqual(survival.connections_last(cut).breaches, [])
        cut.wire.connections["new"] = Connection(peer, "", self.at + 1, END)
        self.assertEqual(len(survival.connections_last(cut).breaches), 1)

    def test_a_payment_that_waits_both_ways_but_not_one_that_its_receiver_holds(self) -> None:
        cut = self.doctored()
        due = service.between_healthy_peers(cut)
        at, name, a, b = next(it for it in due if it[0] > self.at and cut.wire.outgoing.get(it[1]))
        self.end["payments"] = [[name, a, b, at]]
        incoming, [outgoing] = cut.wire.incoming[name], cut.wire.outgoing[name]
        for there, back, breaches in ((1, 1, 0), (5, 5.5, 1)):
            outgoing.offered, outgoing.ended, incoming.ended = at + there, at + 30, at + 30 + back
            self.assertEqual(len(survival.holds_no_payment(cut).breaches), breaches)

    def test_an_answer_that_the_fault_holds_although_the_payment_came_long_before(self) -> None:
        cut = self.doctored()
        due = service.between_healthy_peers(cut)
        _, name, a, b = next(it for it in due if cut.wire.outgoing.get(it[1]))
        self.end["payments"] = [[name, a, b, self.at - 20]]
        incoming, [outgoing] = cut.wire.incoming[name], cut.wire.outgoing[name]
        for back, breaches in ((1, 0), (10.5, 1)):
            outgoing.ended, incoming.ended = self.at, self.at + back
            self.assertEqual(len(survival.holds_no_payment(cut).breaches), breaches)


class Starving(Doctored):
    def test_only_a_timed_breach_in_or_just_after_a_stall_is_unproven(self) -> None:
        self.calls["waited"] = [Call("waited", "", 10, 10.5, 0.3), Call("waited", "", 40, 41, 0.1)]
        result = Result()
        for name, during in (("in", (5, 11)), ("before", (1, 9)), ("later", (39, 42))):
            result.expect(False, name, during)
        result.expect(False, "of safety")
        self.assertEqual(promises.unproven(self.doctored(), result), ["in"])
