"""Invoices and payments of our own, with one program at the other end."""

import os
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from machines import expect, until
from network import Network
from peer import Invoice, Peer
from takeovers import strike

AMOUNT_SAT = 40_000


def invoice(picket: Cluster) -> Invoice:
    made = picket.ask("invoice", AMOUNT_SAT, "--memo", "interop")[0]
    return Invoice(made["invoice"], made["hash"])


def balance_sat(peer: Peer) -> int:
    until(f"{peer.name}'s HTLCs to end", lambda: peer.channels()[0].htlcs == 0)
    return peer.channels()[0].balance_sat


def pay_and_be_paid(network: Network[Cluster]) -> str:
    picket, (a, b) = network.hub, network.peers
    before = [balance_sat(peer) for peer in (a, b)]
    remarks = []

    def be_paid(is_paid: bool, ours: Invoice) -> None:
        received = picket.ask("invoices", ours.hash)[0]["received_msat"]
        expect(is_paid and received == AMOUNT_SAT * 1000, f"we received {received} msat")

    for peer in (a, b):
        ours, theirs = invoice(picket), peer.invoice(AMOUNT_SAT * 1000)
        be_paid(peer.pay(ours), ours)
        picket.ask("pay", theirs.text)
        until(f"{peer.name} to be paid", lambda p=peer, i=theirs: p.was_paid(i))  # type: ignore[misc]
    expect(not a.pay(ours), "a paid invoice was paid again")
    due = dict(zip((a, b), before, strict=True))

    try:
        ours = invoice(picket)
        be_paid(a.pay_in_parts(ours, AMOUNT_SAT * 1000 // 4), ours)
        due[a] -= AMOUNT_SAT
        remarks.append("paid in four parts")
    except NotImplementedError as reason:
        remarks.append(str(reason))

    try:
        for settle in (True, False):
            preimage = os.urandom(32)
            held = b.hold(AMOUNT_SAT * 1000, preimage)
            call = ThreadPoolExecutor(1).submit(picket.ask, "pay", held.text)
            until("our HTLC", lambda: b.channels()[0].htlcs == 1)
            strike(picket, picket.active(), "crash")
            picket.wait_until_whole()
            until(f"{b.name} to be back", lambda: b.channels()[0].is_active)
            b.release(preimage, settle)
            expect((call.exception() is None) == settle, f"`pay` said {call.exception()}")
            payment = picket.ask("payments", held.hash)[0]
            status = payment["status"]
            expect(status == ("succeeded" if settle else "failed"), f"our payment has {status}")
            # Eclair has another node hold for it, and may charge for that hop.
            due[b] += AMOUNT_SAT * settle + payment["fee_msat"] // 1000
        remarks.append("held across a crash")
    except NotImplementedError as reason:
        remarks.append(str(reason))

    def is_square() -> bool:
        found = [balance_sat(peer) for peer in due]
        expect(found == list(due.values()), f"they have {found}, not {list(due.values())}")
        return True

    until("the peers' balances", is_square, 30)
    return "; ".join(remarks)
