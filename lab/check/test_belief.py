"""Each belief in a lying chain source is caught, and the lies are such as a node could believe."""

import unittest
from dataclasses import replace

import belief
import liar
from chain import parse
from record import Call, Json
from test_promises import END, START, Check, Doctored

OPEN = {"103x1x0": "active", "103x2x0": "inactive"}


class Belief(Doctored):
    def judged(self, check: Check, kind: str, what: str, *answers: Json) -> tuple[int, int]:
        """The cases and breaches, when hosts give these answers during one lie."""
        self.calls["lie"] = [Call("lie", "", START, END, 1, kind)]
        self.calls[what] = [Call(what, "", END - 2, END - 1, answer) for answer in answers]
        result = check(self.doctored())
        return result.examined, len(result.breaches)

    def test_a_height_that_the_chain_has_not_reached(self) -> None:
        heights = [{"node": node, "chain": 500} for node in (499, 500, 501)]
        self.assertEqual(self.judged(belief.height_is_true, "height", "height", *heights), (3, 1))

    def test_a_false_deposit_in_the_wallet(self) -> None:
        coins = 2 * 10**8, 2 * 10**8 + liar.FALSE_SAT
        self.assertEqual(self.judged(belief.credits_nothing, "deposit", "coins", *coins), (2, 1))

    def test_a_wallet_that_is_emptied_once_it_was_funded(self) -> None:
        found = self.judged(belief.forgets_no_coin, "whole past", "coins", 0, 7, 0, 7)
        self.assertEqual(found, (3, 1))

    def test_a_channel_that_closes_or_is_gone(self) -> None:
        lists = OPEN, OPEN | {"103x1x0": "closing"}, OPEN | {"103x1x0": None}
        found = self.judged(belief.gives_up_no_channel, "spend", "slandered", *lists)
        self.assertEqual(found, (3, 2))

    def test_a_liar_that_no_status_names(self) -> None:
        self.assertEqual(self.judged(belief.liar_is_named, "spend", "named", False, True), (1, 0))
        self.assertEqual(self.judged(belief.liar_is_named, "spend", "named", False), (1, 1))

    def test_a_lie_that_nobody_heard_tests_nothing(self) -> None:
        self.judged(belief.credits_nothing, "deposit", "coins", 7)
        self.calls["lie"] = [replace(self.calls["lie"][0], answer=0)]
        self.assertEqual(belief.credits_nothing(self.doctored()).examined, 0)


class Lies(unittest.TestCase):
    def test_a_false_spend_has_the_form_of_a_commitment(self) -> None:
        funding = f"{bytes(range(32)).hex()}:1"
        sent = dict.fromkeys(("txid", "at", "host", "confirmed_height"))
        spend = parse(sent | {"hex": liar.spend(funding)[1].hex()})
        self.assertEqual((spend.inputs, len(spend.witnesses[0])), ([funding], 4))
        self.assertIsNotNone(spend.obscured_number)
