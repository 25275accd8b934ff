"""Offers and blinded invoices. Each `wallet` has one private channel, with the hub.

So it can be reached only along a path that it has blinded, and by onion messages that we pass on.
"""

from collections.abc import Callable
from functools import partial

from cln import CoreLightning
from cluster import Cluster
from ldk import LdkNode
from lnd import Lnd
from machines import expect, until
from network import CAPACITY_SAT, CONFIRMATIONS, Network, is_funder
from peer import Peer
from rebalancing import refused
from takeovers import strike

AMOUNT_MSAT = 20_000_000


class Paths:
    def __init__(self, network: Network[Cluster], far: Lnd | None) -> None:
        """`far` gets one channel, with the LND that has a public one with the hub."""
        self.network, self.picket, self.far = network, network.hub, far
        self.payers = [peer for peer in network.peers if is_funder(peer)]
        self.wallets = [peer for peer in network.peers if not is_funder(peer)]

    def all(self) -> dict[str, Callable[[], str]]:
        return {
            "private channels": self.open,
            "offers, before and after a takeover": self.offers,
            "blinded invoices, through us as the first and as the second hop": self.forwards,
            "picket pay of blinded invoices": self.pay,
        }

    def lnds(self) -> tuple[Lnd, Lnd, Lnd]:
        if not self.far:
            raise NotImplementedError("only LND makes them")
        near, wallet = (peer for peer in self.network.peers if isinstance(peer, Lnd))
        return self.far, near, wallet

    def open(self) -> str:
        self.network.open(self.payers)
        for wallet in self.wallets:
            self.picket.open(wallet, CAPACITY_SAT, CAPACITY_SAT // 2, "--private")
        if self.far:
            far, near, _ = self.lnds()
            near.open(far.id, far.machine.address, CAPACITY_SAT, CAPACITY_SAT // 2)
        fundings = len(self.wallets) + bool(self.far)
        until("the fundings", lambda: len(self.network.chain.call("getrawmempool")) == fundings)
        self.network.mine(CONFIRMATIONS)
        return ""

    def forwarded(self, pay: Callable[[], bool]) -> bool:
        before = len(self.picket.ask("forwards"))
        expect(pay(), "it was not paid")
        return until("our ledger's line", lambda: len(self.picket.ask("forwards")) > before, 10)

    def offers(self) -> str:
        payers, wallets = (
            [peer for peer in peers if isinstance(peer, CoreLightning | LdkNode)]
            for peers in (self.payers, self.wallets)
        )
        if not payers:
            raise NotImplementedError("they need Core Lightning or ldk-node")

        def paid_offer(payer: Peer, wallet: Peer) -> Callable[[], bool]:
            pay = partial(payer.pay_offer, wallet.offer(AMOUNT_MSAT))
            self.forwarded(pay)
            return pay

        # Each must first have heard our announcements.
        payments = [
            until(f"{payer.name} to pay {wallet.name}", partial(paid_offer, payer, wallet), 200)
            for payer in payers
            for wallet in wallets
        ]
        strike(self.picket, self.picket.active(), "crash")
        self.picket.wait_until_whole()
        until("the peers", lambda: all(peer.channels()[0].is_active for peer in payers + wallets))
        for pay in payments:
            self.forwarded(pay)
        return f"{len(payments)} pairs of a payer and a payee"

    def forwards(self) -> str:
        far, _, wallet = self.lnds()

        def pay(hops: tuple[int, int]) -> bool:
            return self.forwarded(partial(far.pay, wallet.blinded_invoice(AMOUNT_MSAT, *hops)))

        until("the graph", partial(pay, (2, 2)), 200)
        # With four hops, the sum of their base fees overflows in LND.
        for hops in ((1, 1), (2, 2), (2, 3)):
            pay(hops)
        return ""

    def pay(self) -> str:
        """The paths begin at the payee, at its neighbour and at us, with and without padding."""
        far, _, wallet = self.lnds()
        until("a route", lambda: self.picket.ask("pay", far.invoice(AMOUNT_MSAT).text))
        cases = [(far, 0, 0), (far, 1, 1), (far, 2, 2), (far, 2, 3), (wallet, 1, 1), (wallet, 1, 3)]
        fees = []
        for payee, real_hops, hops in cases:
            invoice = payee.blinded_invoice(AMOUNT_MSAT, real_hops, hops)
            fees.append(self.picket.ask("pay", invoice.text)[0]["fee_msat"])
            expect(payee.was_paid(invoice), f"{payee.name} was not paid")
        # Our own hop costs nothing.
        expect(fees[2] == fees[1] and fees[4] == 0, f"we paid {fees} msat")
        refused(lambda: self.picket.ask("pay", invoice.text), "already paid")
        return f"fees of {fees} msat"
