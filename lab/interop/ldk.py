"""ldk-node, through the program in `ldk/`."""

import hashlib
import json
import time
from pathlib import Path

import bitcoind
import web
from lnd import short_id
from machines import expect
from peer import PORT, Channel, Invoice, Peer
from web import Json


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
        return [Channel(short_id(number), *rest) for number, *rest in self.call("channels")]

    def close(self, channel: Channel, force: bool) -> None:
        self.call("close", channel.point, "force" if force else "agree")

    def invoice(self, amount_msat: int) -> Invoice:
        return Invoice(*self.call("invoice", amount_msat))

    def pay(self, invoice: Invoice) -> bool:
        if not self.call("pay", invoice.text):
            return False
        deadline = time.monotonic() + web.TIMEOUT_S
        while self.call("status", invoice.hash) == "Pending":
            expect(time.monotonic() < deadline, f"{self.name}'s payment is still pending")
            time.sleep(0.1)
        return self.was_paid(invoice)

    def was_paid(self, invoice: Invoice) -> bool:
        return bool(self.call("status", invoice.hash) == "Succeeded")

    def hold(self, amount_msat: int, preimage: bytes) -> Invoice:
        digest = hashlib.sha256(preimage).hexdigest()
        return Invoice(self.call("hold", amount_msat, digest), digest)

    def release(self, preimage: bytes, settle: bool) -> None:
        if settle:
            self.call("settle", preimage.hex())
        else:
            self.call("cancel", hashlib.sha256(preimage).hexdigest())
