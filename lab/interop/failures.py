"""Each failure that we send, as the payer reads it. `a` pays across us to `b`."""

import hmac
from collections.abc import Callable
from contextlib import suppress

from cln import CoreLightning
from cluster import Cluster
from ldk import LdkNode
from lnd import Lnd
from machines import expect, until
from network import CAPACITY_SAT
from peer import Hop, Peer

MSAT = 5_000_000
# The least that may be set. With a larger one, LDK cannot be kept from padding an expiry.
DELTA = 40
# With our delta on top, an HTLC is past what BOLT 4 allows.
BOLT_MAX_EXPIRY = 2016
# A node that nobody runs, whose secret key is 1.
STRANGER = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"


def node_key(picket: Cluster) -> str:
    """Eclair and LDK pay only invoices, so one to us must be signed for us."""
    seed = bytes.fromhex((picket.hosts[0].folder / "seed").read_text())
    return hmac.digest(seed, b"picket channel keys v1/node" + bytes(8), "sha256").hex()


def provoke(picket: Cluster, a: Peer, b: Peer, close: Callable[[], None]) -> int:
    """Returns the number of cases. The last has `close` force `b`'s channel shut."""
    first, second = (peer.channels()[0].short_id for peer in (a, b))
    seen = []

    def across(
        fee: int = 1000, delta: int = DELTA, expiry: int = 100, to: str = second, msat: int = MSAT
    ) -> str:
        ours = Hop(picket.id, first, msat + fee, expiry + delta)
        return a.send_along([ours, Hop(STRANGER, to, msat, expiry, f"{1:064x}")])

    def check(read: str, due: str, hop: int = 1) -> None:
        expect(read == f"{due} from hop {hop}", f"it read {read}, not {due} from hop {hop}")
        seen.append(due)

    def check_soon(due: str) -> None:
        until(due, lambda: across() == f"{due} from hop 1")
        seen.append(due)

    picket.ask("fees", second, "--expiry-delta", DELTA, "--min-htlc-msat", 2000)
    ours = Hop(picket.id, first, MSAT, 100, node_key(picket))
    check(a.send_along([ours]), "incorrect_or_unknown_payment_details")
    with suppress(NotImplementedError):
        check(a.keysend(ours), "invalid_onion_payload")
    if isinstance(a, Lnd | CoreLightning):
        # Only these take a route without its last node's key. We wrap `b`'s failure.
        route = [Hop(picket.id, first, MSAT + 1000, 100 + DELTA), Hop(b.id, second, MSAT, 100)]
        check(a.send_along(route), "incorrect_or_unknown_payment_details", hop=2)
    check(across(to="1x1x1"), "unknown_next_peer")
    check(across(fee=999), "fee_insufficient")
    check(across(delta=DELTA - 1), "incorrect_cltv_expiry")
    check(across(expiry=1), "expiry_too_soon")
    picket.ask("settings", "set", "fees.max_expiry=500")
    check(across(expiry=600), "temporary_channel_failure")
    picket.ask("settings", "reset", "fees.max_expiry")
    check(across(expiry=BOLT_MAX_EXPIRY), "expiry_too_far")
    check(across(msat=1000), "amount_below_minimum")
    check(across(msat=CAPACITY_SAT * 600), "temporary_channel_failure")
    # `b` cannot open a stranger's onion, and we tell the payer for it.
    check(across(), "invalid_onion_hmac")
    b.stop()
    check_soon("channel_disabled")
    b.start()
    close()
    check_soon("permanent_channel_failure")
    if isinstance(a, LdkNode):
        # After `expiry_too_far` it shuns the node that sent it, for a week or until it restarts.
        a.stop()
        a.start()
    return len(seen)
