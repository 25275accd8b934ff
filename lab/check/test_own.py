"""The checks of own payments, receipts and books fail on a true record with a breach written in."""

from dataclasses import replace
from unittest.mock import patch

import money
import own
import test_promises
from record import Call, Json
from test_promises import BODY, END, START, TIME, TRUE, Line
from wire import ADD, FAIL, FULFILL, NODE, PEER, Htlc

PAID = next(name for name, htlcs in TRUE.paid.items() if [it.settled for it in htlcs] == [True])
REFUSED = next(name for name, htlcs in TRUE.paid.items() if htlcs and not own.was_paid(htlcs))
TWICE = next(
    name for name, htlcs in TRUE.received.items() if [it.settled for it in htlcs] == [True, False]
)


class Breaches(test_promises.Doctored):
    def answer_to(self, sender: str, htlc: Htlc) -> Line:
        lines = self.said(sender, FULFILL if htlc.settled else FAIL)
        return next(x for x in lines if float(x[TIME]) == htlc.ended)

    def tell(self, what: str, name: str, error: str | None = None, **row: Json) -> None:
        self.calls[what].append(Call(what, "", END, END + 1, [row], name, error))

    def test_a_payment_sent_twice(self) -> None:
        add = next(line for line in self.said(NODE, ADD) if PAID in line[BODY])
        self.lines.insert(self.lines.index(add), [*add[:BODY], "xff" + add[BODY][3:]])
        self.assertIn(f"{2 * own.AMOUNT_MSAT} msat", own.pays_once(self.doctored()).breaches[-1])

    def test_a_retry_before_the_failure_is_irrevocable(self) -> None:
        cut = self.doctored()
        first, retry = next(htlcs[:2] for htlcs in cut.paid.values() if len(htlcs) > 1)
        retry.offered = first.irrevocable - 0.001
        self.assertTrue(own.pays_once(cut).breaches)

    def test_a_payment_that_never_ends(self) -> None:
        self.lines.remove(self.answer_to(PEER, TRUE.paid[PAID][0]))
        self.caught_by(own.pays_once)

    def test_a_payment_that_nobody_asked_for(self) -> None:
        self.calls["bill"] = [call for call in self.calls["bill"] if call.answer != PAID]
        self.caught_by(money.loses_no_payment)

    def test_a_success_that_the_peer_never_saw(self) -> None:
        cut = self.doctored()
        cut.paid[PAID][0].settled = False
        self.assertTrue(own.outcomes_are_true(cut).breaches)

    def test_a_false_outcome(self) -> None:
        for name, error, status in (
            (PAID, None, "failed"),
            (PAID, None, "in flight"),
            (PAID, "payment isn't initiated", None),
            (PAID, "nothing was paid in 1 attempts", None),
            (REFUSED, "invoice is already paid", None),
        ):
            with self.subTest(error or status):
                self.setUp()
                self.tell("payment state", name, error, status=status)
                self.caught_by(own.outcomes_are_true)

    def test_a_payment_stays_in_flight_only_if_a_lasting_doubt_found_it_so(self) -> None:
        last = TRUE.answered("last payments")[-1]
        for name, cause, doubted, is_right in (
            (REFUSED, END, [7], True),
            (REFUSED, END, [7, 0], False),
            (REFUSED, START - 20, [7], False),
            (PAID, END, [7], False),
        ):
            with self.subTest((name, cause, doubted)):
                self.setUp()
                rows = [
                    r | {"status": "in flight"} if r["hash"] == name else r for r in last.answer
                ]
                self.calls["last payments"] = [replace(last, answer=rows)]
                self.calls["in doubt"] = [Call("in doubt", "", END, END, it) for it in doubted]
                # Nobody has been told of a success, so only the wire knows.
                for what in ("pay", "pay again", "payment state"):
                    self.calls[what] = [replace(it, error="no answer") for it in self.calls[what]]
                with patch("doubt.causes", return_value=[(cause - 2, cause)]):
                    self.assertEqual(not own.outcomes_are_true(self.doctored()).breaches, is_right)

    def test_a_payment_that_had_failed_before_the_doubt_is_not_in_flight(self) -> None:
        self.calls["in doubt"] = [Call("in doubt", "", END, END, 7)]
        with patch("doubt.causes", return_value=[(END - 2, END)]):
            for failures, is_kept in (([], True), ([END - 1], True), ([END - 2.001], False)):
                kept = own.is_kept_by_doubt(self.doctored(), REFUSED, END, failures)
                self.assertEqual(kept, is_kept)

    def test_a_host_that_lists_one_too_few(self) -> None:
        for what, check in (("payments", own.outcomes_are_true), ("invoices", own.keeps_receipts)):
            rows = TRUE.answered(f"last {what}")[-1].answer
            kept = [row for row in rows if row["hash"] not in (PAID, TWICE)]
            self.change_call(f"last {what}", answer=kept)
            self.caught_by(check)

    def test_an_invoice_that_is_paid_twice(self) -> None:
        cut = self.doctored()
        cut.received[TWICE][1].settled = True
        self.assertTrue(own.receives_once(cut).breaches)

    def test_a_preimage_that_left_for_nothing(self) -> None:
        self.calls["invoice state"], self.calls["last invoices"] = [], []
        cut = self.doctored()
        self.assertEqual(own.keeps_receipts(cut).breaches, [])
        cut.received[TWICE][0].settled = False
        self.assertTrue(own.keeps_receipts(cut).breaches)

    def test_a_receipt_that_a_host_has_forgotten(self) -> None:
        for error, state in ((None, "open"), ("unable to locate invoice", None)):
            with self.subTest(error or state):
                self.setUp()
                self.tell("invoice state", TWICE, error, state=state)
                self.caught_by(own.keeps_receipts)

    def test_books_that_the_node_itself_finds_wrong(self) -> None:
        self.change_call("balance", error="the books add up to 1 msat, but ...")
        self.caught_by(own.books_agree)

    def test_a_total_one_millisatoshi_off(self) -> None:
        export, balance = (TRUE.answered(f"last {what}")[-1] for what in ("export", "balance"))
        for kind in ("payment", "receipt", "withdrawal"):
            off = [
                row | {"change_msat": int(row["change_msat"]) + (row["kind"] == kind)}
                for row in export.answer
            ]
            self.calls["last export"] = [replace(export, answer=off)]
            self.caught_by(own.books_agree)
        self.setUp()
        off = [row | {"channels_msat": int(row["channels_msat"]) + 1} for row in balance.answer]
        self.change_call("last balance", answer=off)
        self.caught_by(own.books_agree)
