"""Each check passes on a true record, and fails on the same record with one breach written in.

`sample.tar.xz` is the record of `run --seed 10 --seconds 170 --lab "--scale 0.02"`, less
pings, gossip, and the peers' own signatures and secrets.
"""

import hashlib
import io
import json
import tarfile
import tempfile
import unittest
from collections import defaultdict
from collections.abc import Callable
from contextlib import redirect_stdout
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import api
import availability
import closes
import epochs
import money
import penalties
import record
import service
import state
import wallet
from allowance import is_healthy
from finding import Result
from promises import CHECKS, report
from record import Call, Json, Record
from wire import (
    FAIL,
    FULFILL,
    FUNDING_SIGNED,
    NODE,
    PEER,
    REESTABLISH,
    REVOKE,
    SIGNED,
    Channel,
    Wire,
)

Check = Callable[[Record], Result]
Line = list[str]
TIME, LINK, HOST, SENDER, KIND, CHANNEL, BODY = range(7)


def read_sample() -> tuple[Record, list[Line]]:
    with tempfile.TemporaryDirectory() as name:
        with tarfile.open(Path(__file__).with_name("sample.tar.xz")) as archive:
            archive.extractall(name)
        return record.read(Path(name)), [line.split() for line in record.follow(Path(name))]


TRUE, LINES = read_sample()
QUIET = {channel.facts["id"] for channel in TRUE.channels if channel.is_open}
START, END = TRUE.start["load"]


class Doctored(unittest.TestCase):
    def setUp(self) -> None:
        self.lines = [list(line) for line in LINES]
        self.end: Json = json.loads(json.dumps(TRUE.end))
        self.calls = defaultdict(list, {what: list(calls) for what, calls in TRUE.calls.items()})

    def doctored(self) -> Record:
        return Record(TRUE.start, self.end, Wire(" ".join(x) for x in self.lines), self.calls)

    def caught_by(self, check: Check) -> None:
        self.assertTrue(check(self.doctored()).breaches)

    def never_broadcast(self, txids: set[str]) -> None:
        self.end["broadcasts"] = [b for b in self.end["broadcasts"] if b["txid"] not in txids]

    def said(self, sender: str, kind: str) -> list[Line]:
        wanted = (line for line in self.lines if line[SENDER : KIND + 1] == [sender, kind])
        return [line for line in wanted if line[CHANNEL] in QUIET]

    def forward(self) -> tuple[Line, Line]:
        """The node's `update_add_htlc` and `update_fulfill_htlc` for a payment in a calm moment."""
        incoming, [outgoing], _ = next(
            (incoming, outgoing, to)
            for incoming, outgoing, to in money.payments(TRUE)
            if incoming.settled and incoming.channel.facts["steady"] and to.facts["steady"]
        )
        add = next(line for line in self.said(NODE, "128") if outgoing.hash in line[BODY])
        fulfill = next(x for x in self.said(NODE, FULFILL) if float(x[TIME]) == incoming.ended)
        return add, fulfill

    def change_call(self, what: str, **changes: Json) -> None:
        last = TRUE.answered(what)[-1]
        self.calls[what][self.calls[what].index(last)] = replace(last, **changes)

    def delay(self, kind: str) -> None:
        for line in self.said(NODE, kind):
            line[TIME] = str(float(line[TIME]) + END - START)


class Breaches(Doctored):
    def test_the_true_record_passes_and_exercises_every_check(self) -> None:
        for promise, check in CHECKS.items():
            with self.subTest(promise):
                result = check(TRUE)
                self.assertEqual(result.breaches, [])
                self.assertGreater(result.examined, 0)

    def outdated_reestablishment(self) -> Line:
        """One that was true when it came, of a channel that has since moved on."""
        return next(
            line
            for line in self.said(NODE, REESTABLISH)
            if 2 < int(line[BODY][1:17], 16) < TRUE.wire.channels[line[CHANNEL]].sides[NODE].revoked
        )

    def test_a_stale_reestablishment_on_an_older_connection(self) -> None:
        line = self.outdated_reestablishment()
        link = f"{int(line[LINK], 16) + 1000:x}"
        handshake = [line[TIME], link, line[HOST], NODE, "0", "00", "x"]
        self.lines.insert(self.lines.index(line), handshake)
        self.lines.append([str(END), link, *line[HOST:]])
        self.caught_by(state.remembers)

    def test_a_stale_reestablishment_on_the_same_connection(self) -> None:
        self.lines.append([str(END), *self.outdated_reestablishment()[LINK:]])
        self.caught_by(state.remembers)

    def test_a_stale_reestablishment_on_a_new_connection(self) -> None:
        line = self.outdated_reestablishment()
        self.lines.append([str(END), f"{int(line[LINK], 16) + 1000:x}", *line[HOST:]])
        self.caught_by(state.remembers)

    def test_a_queue_excuses_only_a_reestablishment_that_left_before_it_was_overtaken(self) -> None:
        line = self.outdated_reestablishment()
        called = next(float(x[TIME]) for x in LINES if (x[LINK], x[SENDER]) == (line[LINK], PEER))
        other = f"{int(line[LINK], 16) + 1000:x}"
        for link, host, left, is_caught in (
            (other, line[HOST], called - 0.1, False),
            (other, line[HOST], called + 0.1, True),
            (other, "192.0.2.1", called - 0.1, True),
            (line[LINK], line[HOST], called - 0.1, True),
        ):
            self.setUp()
            self.lines.append([str(END), link, *line[HOST:]])
            self.end["queued"] = {host: [[END - 1, END + 1, left]]}
            self.assertEqual(bool(state.remembers(self.doctored()).breaches), is_caught)

    def test_a_successor_one_revocation_behind(self) -> None:
        line = self.said(NODE, REESTABLISH)[-1]
        line[BODY] = f"x{int(line[BODY][1:17], 16) - 1:016x}{line[BODY][17:]}"
        self.caught_by(state.remembers)

    def test_a_retransmission_of_another_state(self) -> None:
        signed = self.said(NODE, SIGNED)[0]
        resume = [signed[TIME], "ff", signed[HOST], PEER, REESTABLISH, signed[CHANNEL]]
        self.lines.append([*resume, f"x{1:016x}{0:016x}"])
        self.lines.append([signed[TIME], "ff", *signed[HOST:BODY], "x" + "00" * 16])
        self.caught_by(state.signs_once)

    def test_a_wrong_secret(self) -> None:
        self.said(NODE, REVOKE)[0][BODY] = "x" + "07" * 32
        self.caught_by(state.reveals_true_secrets)

    def test_a_revocation_of_what_was_broadcast(self) -> None:
        closed = next(c.channel for c in state.commitments(TRUE) if c.owner == NODE)
        resume = f"x{1:016x}{closed.sides[NODE].revoked:016x}"
        link = [str(END), "ff", LINES[0][HOST]]
        self.lines.append([*link, PEER, REESTABLISH, closed.facts["id"], resume])
        self.lines.append([*link, NODE, REVOKE, closed.facts["id"], "x" + "07" * 32])
        self.caught_by(state.broadcasts_latest)

    def test_a_close_that_nobody_asked_for(self) -> None:
        self.calls["close"] = []
        self.caught_by(state.closes_only_when_told)

    def test_a_penalty_that_never_confirms(self) -> None:
        for broadcast in self.end["broadcasts"]:
            if broadcast["host"]:
                broadcast["confirmed_height"] = None
        self.caught_by(penalties.punishes)

    def test_a_byte_from_the_first_holder_after_its_epoch(self) -> None:
        first = next(line for line in self.lines if line[SENDER] == NODE)
        over = min(call.end for call in TRUE.calls["epoch"] if call.answer["epoch"] > 1)
        self.lines.append([str(over + 0.1), *first[LINK:KIND], "0", "00", "x"])
        self.caught_by(epochs.superseded_is_silent)

    def test_three_holders_of_one_epoch(self) -> None:
        self.calls["epoch"] = [
            replace(call, answer=call.answer | {"active": 1}) for call in self.calls["epoch"]
        ]
        self.caught_by(epochs.one_holder)

    def test_a_standby_that_is_healthy_as_the_active(self) -> None:
        self.calls["health"] = [replace(call, answer=True) for call in self.calls["health"]]
        self.caught_by(epochs.health_is_true)

    def test_a_payment_settled_outwards_and_failed_inwards(self) -> None:
        self.forward()[1][KIND] = FAIL
        self.caught_by(money.loses_no_payment)

    def test_a_payment_left_pending(self) -> None:
        self.lines.remove(self.forward()[1])
        self.caught_by(money.loses_no_payment)

    def test_a_payment_forwarded_twice(self) -> None:
        add, _ = self.forward()
        self.lines.insert(self.lines.index(add), [*add[:BODY], "xff" + add[BODY][3:]])
        self.caught_by(money.loses_no_payment)

    def test_a_forward_before_the_payer_has_revoked(self) -> None:
        add, _ = self.forward()
        add[TIME] = str(TRUE.wire.incoming[add[BODY][33:49]].irrevocable - 0.001)
        self.caught_by(money.waits_until_irrevocable)

    def test_a_failure_passed_back_before_the_receiver_has_revoked(self) -> None:
        incoming, [outgoing], _ = next(
            found for found in money.payments(TRUE) if found[1] and found[0].settled is False
        )
        fail = next(x for x in self.said(NODE, FAIL) if float(x[TIME]) == incoming.ended)
        self.assertLess(outgoing.ended, outgoing.irrevocable - 0.001)
        fail[TIME] = str(outgoing.irrevocable - 0.001)
        self.caught_by(money.waits_until_irrevocable)

    def test_a_payment_that_the_node_failed(self) -> None:
        add, fulfill = self.forward()
        self.lines.remove(add)
        fulfill[KIND] = FAIL
        self.caught_by(money.fails_no_payment)

    def test_an_htlc_that_was_paid_out_and_never_claimed(self) -> None:
        claimed = (h for h, f in closes.fates_on_chain(TRUE).items() if f is closes.Fate.CLAIMED)
        incoming = next(htlc for htlc in claimed if htlc is TRUE.wire.incoming[htlc.hash])
        proof = hashlib.new("ripemd160", incoming.whole_hash).hexdigest()
        self.never_broadcast({b["txid"] for b in self.end["broadcasts"] if proof in b["hex"]})
        self.assertIn(incoming.hash, "".join(closes.payments_end(self.doctored()).breaches))

    def test_an_htlc_that_was_paid_out_on_chain_and_never_collected(self) -> None:
        cut = self.doctored()
        paid = next(h for h, f in closes.fates_on_chain(cut).items() if f is closes.Fate.CLAIMED)
        cut.wire.incoming[paid.hash].settled = False
        self.assertTrue(closes.payments_end(cut).breaches)

    def test_a_payer_left_waiting_for_a_closed_channel(self) -> None:
        to_closed = (
            name for name, _, to, _ in self.end["payments"] if not TRUE.channels[to].is_open
        )
        offered = filter(None, map(TRUE.wire.incoming.get, to_closed))
        ended = next(h.ended for h in offered if h.settled is False and h.channel.is_open)
        self.lines.remove(next(x for x in self.said(NODE, FAIL) if float(x[TIME]) == ended))
        self.caught_by(closes.payments_end)

    def test_a_balance_that_is_never_swept(self) -> None:
        kept = {close.transaction.txid for close in closes.confirmed(TRUE)}
        self.end["broadcasts"] = [b for b in self.end["broadcasts"] if b["txid"] in kept]
        self.change_call("last height", answer=1000)
        self.caught_by(closes.balance_is_swept)

    def test_a_takeover_in_a_stall(self) -> None:
        for fault in self.end["faults"]:
            fault["asked"] = {"action": "freeze", "target": "store_leader"}
        self.caught_by(epochs.moves_only_with_cause)

    def test_a_takeover_a_while_after_a_handover(self) -> None:
        takeovers = [at for epoch, at in epochs.first_known(TRUE).items() if epoch > 1]
        self.calls["upgrade"], self.calls["handover"] = [], []
        for action, is_breach in (("kill", False), ("handover", True)):
            asked = {"action": action, "target": "active"}
            self.end["faults"] = [
                {"asked": asked, "hosts": [1], "start": at - 4, "end": at - 3} for at in takeovers
            ]
            breaches = epochs.moves_only_with_cause(self.doctored()).breaches
            self.assertEqual(bool(breaches), is_breach)

    def test_an_upgrade_that_sticks(self) -> None:
        self.change_call("upgrade", error="`picket node` did not restart in 30 s")
        self.caught_by(api.upgrade_completes)

    def test_an_upgrade_that_cannot_be_finished(self) -> None:
        self.calls["finish"] = [replace(TRUE.calls["upgrade"][-1], error="an older release")]
        self.caught_by(api.upgrade_completes)

    def test_a_balance_one_satoshi_off(self) -> None:
        told = TRUE.answered("last channels")[-1].answer
        self.change_call("last channels", answer={c: [r[0] + 1, *r[1:]] for c, r in told.items()})
        self.caught_by(money.balances_agree)

    def test_a_ledger_that_lacks_a_forward(self) -> None:
        self.change_call("last forwards", answer=TRUE.answered("last forwards")[-1].answer[:-1])
        self.caught_by(money.ledger_is_exact)

    def test_a_ledger_with_a_forward_twice(self) -> None:
        rows = TRUE.answered("last forwards")[-1].answer
        self.change_call("last forwards", answer=rows + rows[-1:])
        self.caught_by(money.ledger_is_exact)

    def test_the_ledger_of_a_channel_that_the_node_opened(self) -> None:
        cut, rows = self.doctored(), TRUE.answered("last forwards")[-1].answer
        opened, told = cut.opened[-1], TRUE.answered("last channels")[-1].answer
        name = next(name for name, row in told.items() if row[2] * 1000 == opened.capacity_msat)
        incoming, [out], _ = next(found for found in money.payments(cut) if found[0].settled)
        ends = [incoming.channel.name, out.channel.name, str(out.msat)]
        row = next(row for row in rows if row[1:4] == ends)
        moved, others = [*row[:2], name, *row[3:]], [other for other in rows if other is not row]
        out.channel, self.calls["forwards"] = opened, []
        for times, breaches in ((0, 1), (1, 0), (2, 1)):
            with self.subTest(times):
                self.calls["last forwards"] = [Call("", "", END, END, others + [moved] * times)]
                self.assertEqual(len(money.ledger_is_exact(cut).breaches), breaches)

    def test_a_forward_that_was_listed_and_is_gone(self) -> None:
        self.change_call("forwards", answer=[["2030-01-01T00:00:00Z", "1x1x0", "1x2x0", "1", "1"]])
        self.caught_by(money.ledger_is_exact)

    def test_work_with_no_quorum(self) -> None:
        asked = {"action": "kill", "target": "store_majority"}
        self.end["faults"] = [{"asked": asked, "hosts": [1, 2], "start": START, "end": START + 4}]
        self.caught_by(service.refuses_without_quorum)

    def test_a_queue_excuses_only_work_that_left_while_there_was_a_quorum(self) -> None:
        asked = {"action": "kill", "target": "store_majority"}
        self.end["faults"] = [{"asked": asked, "hosts": [1, 2], "start": START, "end": START + 4}]
        for what in ("fees", "set fee", "address"):
            self.calls[what] = []
        for left, is_caught in ((START + 1.9, False), (START + 2.1, True)):
            self.end["queued"] = {host: [[START, START + 5, left]] for host in TRUE.hosts}
            breaches = service.refuses_without_quorum(self.doctored()).breaches
            self.assertEqual(bool(breaches), is_caught)

    def test_late_settlements(self) -> None:
        self.delay(FULFILL)
        self.caught_by(service.first_payment_settles)
        self.caught_by(service.never_stalls)

    def test_late_forwards(self) -> None:
        self.delay("128")
        self.caught_by(service.most_payments_pass)

    def is_caught_idle(self, cut: Record, idle: Channel) -> bool:
        for name, htlc in cut.wire.incoming.items():
            if idle in (h.channel for h in (htlc, *cut.wire.outgoing.get(name, []))):
                htlc.settled = None
        return bool(service.most_channels_forward(cut).breaches)

    def test_a_channel_that_reconnects_and_never_forwards(self) -> None:
        for kind in ("router", "stubborn", "phone"):
            with self.subTest(kind):
                cut = self.doctored()
                idle = next(c for c in cut.channels if c.facts["class"] == kind and is_healthy(c))
                self.assertTrue(self.is_caught_idle(cut, idle))

    def test_a_channel_whose_peer_comes_and_goes_and_that_never_forwards(self) -> None:
        cut = self.doctored()
        idle = next(c for c in cut.channels if c.is_open and not c.facts["steady"])
        idle.facts["away"] = [[START - 9, START], [END + 60, None]]
        self.assertTrue(self.is_caught_idle(cut, idle))
        idle.facts["away"] = [[f["start"] + 2, f["start"] + 3] for f in self.end["faults"]]
        self.assertFalse(self.is_caught_idle(cut, idle))

    def test_an_outage_that_other_faults_cut_into_pieces(self) -> None:
        self.calls["upgrade"], self.calls["handover"] = [], []
        kill = {"asked": {"action": "kill", "target": "standby"}, "hosts": [2]}
        self.end["faults"] = [kill | {"start": START + s, "end": START + s + 1} for s in (1, 6, 12)]
        cut = self.doctored()
        for htlc in cut.wire.incoming.values():
            htlc.ended = max(htlc.ended, START + 15)
        self.assertEqual(len(service.first_payment_settles(cut).breaches), 1)
        self.assertEqual(len(service.never_stalls(cut).breaches), 1)
        seconds = service.seconds(cut)
        self.assertGreaterEqual(seconds["missed"], 15)
        self.assertEqual(seconds.total(), round(END - START))

    def test_a_promise_left_untested(self) -> None:
        with redirect_stdout(io.StringIO()):
            self.assertTrue(report(self.doctored()))
            self.calls["address"] = []
            self.assertFalse(report(self.doctored()))

    def test_a_setting_that_is_undone(self) -> None:
        self.change_call("settings", answer={api.SETTING: api.FIRST_SETTING})
        self.caught_by(api.settings_hold)

    def test_a_withdrawal_of_the_reserve(self) -> None:
        self.calls["overdraft"] = [replace(call, error=None) for call in self.calls["overdraft"]]
        self.caught_by(wallet.keeps_reserve)

    def test_a_fee_change_that_is_undone(self) -> None:
        told = TRUE.answered("fees")[-1].answer
        self.change_call("fees", answer={channel: base + 1 for channel, base in told.items()})
        self.caught_by(api.fee_changes_hold)

    def test_an_address_given_twice(self) -> None:
        self.change_call("address", answer=TRUE.answered("address")[0].answer)
        self.caught_by(api.addresses_are_new)

    def test_a_confirmed_close_that_never_happens(self) -> None:
        self.change_call("close", asked=next(c.name for c in TRUE.channels if c.is_open))
        self.caught_by(api.closes_happen)

    def test_a_refusal_in_a_calm(self) -> None:
        _, end = max(availability.spans(TRUE, lambda s: s.faults == 0), key=lambda s: s[1] - s[0])
        self.calls["fees"].append(Call("fees", "", end - 0.2, end - 0.1, None, error="unavailable"))
        self.caught_by(api.any_host_answers)

    def test_an_upgrade_that_sticks_on_a_separate_machine(self) -> None:
        step = {"asked": {"action": "upgrade"}, "start": START, "end": START + 31}
        self.end["faults"].append(step | {"no_effect": None})
        self.caught_by(api.upgrade_completes)

    def test_an_agreed_close_that_nobody_asked_for(self) -> None:
        self.calls["agreed close"] = []
        self.caught_by(state.closes_only_when_told)

    def test_an_agreed_close_that_never_happens(self) -> None:
        self.change_call("agreed close", asked=next(c.name for c in TRUE.channels if c.is_open))
        self.caught_by(closes.agreed_closes_pay)

    def test_an_agreed_close_that_pays_a_satoshi_too_little(self) -> None:
        asked = TRUE.answered("agreed close")[0].asked
        owed = next(c.node_msat // 1000 for c in TRUE.channels if c.name == asked)
        paid, less = (sat.to_bytes(8, "little").hex() for sat in (owed, owed - 1))
        for broadcast in self.end["broadcasts"]:
            broadcast["hex"] = broadcast["hex"].replace(paid, less)
        self.caught_by(closes.agreed_closes_pay)

    def test_a_small_payment_that_is_lost_before_an_agreed_close(self) -> None:
        paid = next(
            incoming
            for name, [outgoing] in TRUE.wire.outgoing.items()
            if outgoing.settled and outgoing.channel.is_shut_down
            if (incoming := TRUE.wire.incoming[name]).channel.is_open
        )
        fulfill = next(x for x in self.said(NODE, FULFILL) if float(x[TIME]) == paid.ended)
        fulfill[KIND] = FAIL
        with patch.object(closes, "SMALL_SAT", paid.msat):
            self.caught_by(closes.payments_end)

    def test_a_funding_that_leaves_before_the_peer_has_signed(self) -> None:
        last = [x for x in self.lines if x[SENDER : KIND + 1] == [PEER, FUNDING_SIGNED]][-1]
        last[TIME] = str(END + 100)
        self.caught_by(wallet.opens_once)

    def test_a_funded_channel_that_the_node_forgot(self) -> None:
        sat, told = TRUE.answered("opening")[0].asked, TRUE.answered("last channels")[-1].answer
        self.change_call("last channels", answer={c: r for c, r in told.items() if r[2] != sat})
        self.caught_by(wallet.opens_once)

    def test_a_confirmed_opening_that_is_never_funded(self) -> None:
        self.never_broadcast({TRUE.answered("opening")[0].answer[0]["channel_point"][:64]})
        self.caught_by(wallet.opens_once)

    def test_a_close_of_an_opened_channel_counts_once_its_funding_has_left(self) -> None:
        txid, index = TRUE.answered("opening")[0].answer[0]["channel_point"].split(":")
        funding = bytes.fromhex(txid)[::-1] + int(index).to_bytes(4, "little")
        model = state.cheats(TRUE)[0].transaction.txid
        close = next(b for b in self.end["broadcasts"] if b["txid"] == model)
        raw = close["hex"][:14] + funding.hex() + close["hex"][86:]
        refused = {"txid": "88" * 32, "hex": raw, "confirmed_height": None}
        self.end["broadcasts"].append(close | refused)
        self.caught_by(state.closes_only_when_told)
        self.never_broadcast({txid})
        self.assertEqual(state.closes_only_when_told(self.doctored()).breaches, [])

    def test_a_confirmed_withdrawal_that_a_reorganisation_loses(self) -> None:
        for broadcast in self.end["broadcasts"]:
            if broadcast["txid"] == TRUE.answered("withdrawal")[0].answer[0]["txid"]:
                broadcast["confirmed_height"] = None
        self.caught_by(wallet.withdraws_once)

    def test_a_withdrawal_that_is_paid_twice(self) -> None:
        txid = TRUE.answered("withdrawal")[0].answer[0]["txid"]
        paid = next(b for b in self.end["broadcasts"] if b["txid"] == txid)
        other_coin = paid["hex"][:14] + "77" * 32 + paid["hex"][78:]
        self.end["broadcasts"].append(paid | {"txid": "88" * 32, "hex": other_coin})
        self.caught_by(wallet.withdraws_once)


class UnstoredSecret(Doctored):
    """The wire ends as a peer revokes what it later broadcasts, and no penalty follows."""

    def setUp(self) -> None:
        super().setUp()
        self.cheat = state.cheats(TRUE)[0]
        self.name = self.cheat.channel.facts["id"]
        self.penalties = {
            tx.txid
            for tx in TRUE.transactions
            for outpoint in self.cheat.transaction.outpoints.keys() & tx.inputs
            if len(tx.witness_for(outpoint)) == 3
        }
        self.never_broadcast(self.penalties)
        revocations = [x for x in self.lines if x[SENDER:BODY] == [PEER, REVOKE, self.name]]
        self.revocation = revocations[self.cheat.number]
        self.later = self.end_after(self.revocation)

    def end_after(self, last: Line) -> list[Line]:
        end = next(i for i, line in enumerate(self.lines) if line is last) + 1
        self.lines, later = self.lines[:end], self.lines[end:]
        return later

    def then(self, sender: str, kind: str, body: str) -> None:
        self.lines.append([*self.revocation[:SENDER], sender, kind, self.name, "x" + body])

    def test_it_need_not_be_punished(self) -> None:
        cut = self.doctored()
        self.assertEqual(penalties.punishes(cut).breaches, [])
        self.assertEqual(closes.balance_is_swept(cut).breaches, [])
        self.assertIn("1 with no time to store", penalties.punishes(cut).figure)

    def test_the_node_must_still_sweep_its_balance(self) -> None:
        self.never_broadcast({TRUE.spenders[closes.node_balance(self.cheat) or ""].txid})
        self.caught_by(closes.balance_is_swept)

    def test_its_host_went_on_signing(self) -> None:
        until = float(self.revocation[TIME]) + 2 * penalties.STORING_S
        self.lines += [x for x in self.later if x[CHANNEL] != self.name and float(x[TIME]) < until]
        self.caught_by(penalties.punishes)

    def test_the_node_signed_the_next_commitment(self) -> None:
        self.then(NODE, SIGNED, "00")
        self.caught_by(penalties.punishes)

    def test_the_node_answered_a_later_signature(self) -> None:
        self.then(PEER, SIGNED, "00")
        self.then(NODE, REVOKE, "00")
        self.then(NODE, REVOKE, "00")
        self.caught_by(penalties.punishes)

    def test_a_successor_reported_the_revocation(self) -> None:
        self.then(NODE, REESTABLISH, f"{1000:016x}{self.cheat.number + 1:016x}")
        self.caught_by(penalties.punishes)

    def test_the_peer_revoked_another(self) -> None:
        self.then(PEER, REVOKE, "")
        self.caught_by(penalties.punishes)

    def test_the_node_took_an_output_with_the_secret(self) -> None:
        self.end = TRUE.end
        cut = self.doctored()
        self.assertTrue(penalties.must_be_punished(cut, state.cheats(cut)[0]))

    def test_the_node_forwarded_what_the_revocation_locked_in(self) -> None:
        self.lines += self.later
        add, _ = self.forward()
        name = TRUE.wire.incoming[add[BODY][33:49]].channel.facts["id"]
        rest = self.end_after(add)
        signed = next(x for x in rest if x[SENDER:BODY] == [NODE, SIGNED, add[CHANNEL]])
        for more, has_acted in (([], False), ([signed], True)):
            self.lines += more
            cut = self.doctored()
            cheat = replace(self.cheat, channel=cut.wire.channels[name])
            self.assertEqual(penalties.acted_on_revocation(cut, cheat), has_acted)
