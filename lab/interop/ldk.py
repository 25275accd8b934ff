"""ldk-node, through the program in `ldk/`."""

import hashlib
import json
import os
import re
import time
from pathlib import Path

import bitcoind
import web
from lnd import number, short_id
from machines import expect
from peer import PORT, Channel, Hop, Invoice, Peer, position
from web import Json

# By BOLT 4's numbers, without their flags.
FAILURES = {
    5: "invalid_onion_hmac",
    7: "temporary_channel_failure",
    8: "permanent_channel_failure",
    10: "unknown_next_peer",
    11: "amount_below_minimum",
    12: "fee_insufficient",
    13: "incorrect_cltv_expiry",
    14: "expiry_too_soon",
    15: "incorrect_or_unknown_payment_details",
    20: "channel_disabled",
    21: "expiry_too_far",
    22: "invalid_onion_payload",
}


class LdkNode(Peer):
    def command(self) -> list[str | Path]:
        chain = [bitcoind.ADDRESS, str(bitcoind.PORT), bitcoind.USER, bitcoind.PASSWORD]
        return [self.program, self.folder, self.machine.address, *chain]

    def call(self, *words: str | int) -> Json:
        return web.call(f"{self.machine.address}:8080", "/", json.dumps(list(map(str, words))))

    def identity(self) -> tuple[str, str]:
        return self.call("id"), "ldk-node"

    def height(self) -> int:
        return int(self.call("height"))

    def new_address(self) -> str:
        return str(self.call("address"))

    def open(self, node: str, address: str, capacity_sat: int, push_sat: int) -> None:
        self.call("open", node, f"{address}:{PORT}", capacity_sat, push_sat * 1000)

    def channels(self) -> list[Channel]:
        return [Channel(short_id(scid), *rest) for scid, *rest in self.call("channels")]

    def close(self, channel: Channel, force: bool) -> None:
        self.call("close", channel.point, "force" if force else "agree")

    def splice(self, channel: Channel, sat: int) -> None:
        self.call("splice-in" if sat > 0 else "splice-out", channel.point, abs(sat))

    def invoice(self, amount_msat: int) -> Invoice:
        return Invoice(*self.call("invoice", amount_msat))

    def pay(self, invoice: Invoice) -> bool:
        if not self.call("pay", invoice.text):
            return False
        return self.outcome(invoice)

    def offer(self, amount_msat: int) -> str:
        return str(self.call("offer", amount_msat))

    def pay_offer(self, offer: str) -> bool:
        return self.outcome(Invoice(offer, self.call("pay-offer", offer)))

    def outcome(self, invoice: Invoice) -> bool:
        deadline = time.monotonic() + web.TIMEOUT_S
        while self.call("status", invoice.hash) == "Pending":
            expect(time.monotonic() < deadline, f"{self.name}'s payment is still pending")
            time.sleep(0.1)
        return self.was_paid(invoice)

    def was_paid(self, invoice: Invoice) -> bool:
        return bool(self.call("status", invoice.hash) == "Succeeded")

    def forge(self, route: list[Hop]) -> Invoice:
        """An invoice that can be paid only along this route of one or two hops."""
        first, last, digest = route[0], route[-1], os.urandom(32).hex()
        terms = (first.amount_msat - last.amount_msat, first.expiry - last.expiry)
        hint = (first.node, number(last.short_id), *terms) if route[1:] else ()
        text = self.call("forge", last.key, digest, last.amount_msat, last.expiry, *hint)
        return Invoice(text, digest)

    def send_along(self, route: list[Hop]) -> str:
        invoice = self.forge(route)
        expect(self.call("pay", invoice.text, route[0].expiry + 1), f"{self.name} found no route")
        return self.failure(invoice.hash, route)

    def keysend(self, hop: Hop) -> str:
        return self.failure(self.call("keysend", hop.node, hop.amount_msat), [hop])

    def failure(self, digest: str, route: list[Hop]) -> str:
        """Only its log has it."""
        self.outcome(Invoice("", digest))
        log = (self.folder / "ldk_node.log").read_text()
        read = re.search(r"Onion Error\[from (\w+): \w+\((0x\w+)\)", log[log.index(digest) :])
        if not read:
            return "nothing"
        return f"{FAILURES[int(read[2], 16) & 0xFF]} from hop {position(read[1], route)}"

    def hold(self, amount_msat: int, preimage: bytes) -> Invoice:
        digest = hashlib.sha256(preimage).hexdigest()
        return Invoice(self.call("hold", amount_msat, digest), digest)

    def release(self, preimage: bytes, settle: bool) -> None:
        if settle:
            self.call("settle", preimage.hex())
        else:
            self.call("cancel", hashlib.sha256(preimage).hexdigest())
