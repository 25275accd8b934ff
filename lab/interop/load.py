"""Sustained payments between peers, and the audit of what became of them."""

import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import web
from machines import Failure, expect, until
from network import together
from peer import Invoice, Peer

FEE_SAT = 1


@dataclass
class Payment:
    payer: Peer
    payee: Peer
    amount_sat: int
    invoice: Invoice
    start: float
    end: float = 0
    # None while the payer has not said.
    is_paid: bool | None = None


def balance(peer: Peer) -> int:
    def look() -> list[int] | None:
        channels = peer.channels()
        is_quiet = all(channel.htlcs == 0 for channel in channels)
        return [sum(channel.balance_sat for channel in channels)] if is_quiet else None

    return until(f"{peer.name}'s HTLCs to end", look, 200)[0]


class Load:
    """Each peer pays random others in `lanes` loops, with pauses that leave some sessions idle."""

    def __init__(self, peers: list[Peer], lanes: int, pause_s: float) -> None:
        self.peers, self.pause_s = peers, pause_s
        self.before = together(balance, peers)
        self.payments: list[Payment] = []
        self.errors: list[str] = []
        self.is_over = threading.Event()
        # No payment of these begins.
        self.resting: set[Peer] = set()
        self.threads = [
            threading.Thread(target=self.keep_paying, args=(peer,), daemon=True)
            for peer in peers * lanes
        ]
        for thread in self.threads:
            thread.start()

    def keep_paying(self, payer: Peer) -> None:
        while not self.is_over.wait(random.uniform(0, 2 * self.pause_s)):
            payee = random.choice([peer for peer in self.peers if peer is not payer])
            if self.resting & {payer, payee}:
                continue
            amount_sat = random.choice((random.randint(2, 300), random.randint(1000, 9000)))
            try:
                invoice = payee.invoice(amount_sat * 1000)
                payment = Payment(payer, payee, amount_sat, invoice, time.monotonic())
                self.payments.append(payment)
                is_paid = payer.pay(invoice)
                payment.end, payment.is_paid = time.monotonic(), is_paid
            except Failure as failure:
                self.errors.append(str(failure))
            if not self.payments or not self.payments[-1].is_paid:
                self.is_over.wait(0.05)

    @contextmanager
    def without(self, peer: Peer) -> Iterator[None]:
        """Its payments have ended, and it has none meanwhile."""

        def is_busy() -> bool:
            time.sleep(1)
            return any(not p.end and peer in (p.payer, p.payee) for p in self.payments[:])

        self.resting.add(peer)
        try:
            until(f"{peer.name}'s payments to end", lambda: not is_busy() and not is_busy())
            yield
        finally:
            self.resting.remove(peer)

    def record(self, file: Path) -> None:
        """What each payer asked, and what it was told."""
        with file.open("w") as lines:
            for p in self.payments:
                what = (p.payer.name, p.payee.name, p.amount_sat, p.invoice.hash, p.is_paid)
                print(f"{p.start:.3f}", f"{p.end:.3f}", *what, file=lines)

    def summary(self) -> str:
        failed = Counter(p.payer.name for p in self.payments if not p.is_paid)
        longest_s = max(p.end - p.start for p in self.payments)
        return f"{len(self.payments)} payments, at most {longest_s:.1f} s, failed: {dict(failed)}"

    def served(self, since: float) -> dict[str, float]:
        """For each peer, when it first paid or was paid by a payment that began after `since`."""
        first: dict[str, float] = {}
        for payment in self.payments[:]:
            if payment.is_paid and payment.start > since:
                for name in (payment.payer.name, payment.payee.name):
                    first[name] = min(first.get(name, payment.end), payment.end)
        return first

    def usual_s(self) -> dict[Peer, float]:
        """What each peer's payments have taken so far, at the median."""
        paid = [p for p in self.payments[:] if p.is_paid]
        payers = {p.payer for p in paid}
        return {it: median(p.end - p.start for p in paid if p.payer is it) for it in payers}

    def added_waits(self, start: float, end: float) -> dict[str, float]:
        """For each payer, how much longer than usual its slowest payment of that time took."""
        waits: dict[str, float] = {}
        usual_s = self.usual_s()
        for p in self.payments:
            if p.start < end and p.end > start:
                added = p.end - p.start - usual_s.get(p.payer, 0)
                waits[p.payer.name] = max(waits.get(p.payer.name, 0), added)
        return waits

    def stop(self, patience_s: float = web.TIMEOUT_S) -> None:
        self.is_over.set()
        deadline = time.monotonic() + patience_s
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))

    def agree(self, gains: list[int], due: list[int]) -> bool:
        """A payment may be split among a peer's channels, whose balances are then rounded down."""
        counts = (len(peer.channels()) for peer in self.peers)
        slack_sat = [count if count > 1 else 0 for count in counts]
        return all(abs(a - b) <= most for a, b, most in zip(gains, due, slack_sat, strict=True))

    def outcomes(self, fee_sat: int = FEE_SAT) -> list[int]:
        """Returns what each peer is due, once payers and payees agree."""
        stuck = sum(thread.is_alive() for thread in self.threads)
        expect(not stuck, f"{stuck} payments are stuck")
        # A payer knows its outcome before the last commitments are signed.
        time.sleep(3)
        together(balance, self.peers)
        expect(not self.errors, f"{len(self.errors)} calls had no outcome: {self.errors[:3]}")
        received = together(lambda p: p.payee.was_paid(p.invoice), self.payments)
        due = dict.fromkeys(self.peers, 0)
        for payment, was_paid in zip(self.payments, received, strict=True):
            said = f"{payment.payer.name} and {payment.payee.name} differ on {payment.invoice.hash}"
            expect(payment.is_paid == was_paid, said)
            if was_paid:
                due[payment.payer] -= payment.amount_sat + fee_sat
                due[payment.payee] += payment.amount_sat
        return list(due.values())

    def audit(self, fee_sat: int = FEE_SAT) -> list[int]:
        """The same, once the balances agree too."""
        due, after = self.outcomes(fee_sat), together(balance, self.peers)
        gains = [now - then for now, then in zip(after, self.before, strict=True)]
        expect(self.agree(gains, due), f"the peers gained {gains}, not {due}")
        return due
