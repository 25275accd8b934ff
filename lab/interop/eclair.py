"""Eclair, through its HTTP API."""

import urllib.parse
from pathlib import Path

import bitcoind
import web
from ldk import LdkNode
from machines import Failure, expect, until
from peer import PORT, Channel, Hop, Invoice, Peer, position
from web import Json

FORM = "application/x-www-form-urlencoded"
# It describes a failure, and gives neither its name nor its number.
FAILURES = {
    "HMAC": "invalid_onion_hmac",
    "currently unavailable": "temporary_channel_failure",
    "permanently unavailable": "permanent_channel_failure",
    "next peer": "unknown_next_peer",
    "amount was below": "amount_below_minimum",
    "fee was below": "fee_insufficient",
    "expiry doesn't match": "incorrect_cltv_expiry",
    "too close": "expiry_too_soon",
    "incorrect payment details": "incorrect_or_unknown_payment_details",
    "disabled": "channel_disabled",
    "too far": "expiry_too_far",
    "per-hop payload is invalid": "invalid_onion_payload",
}


def describe(text: str, node: str, route: list[Hop]) -> str:
    name = next((name for words, name in FAILURES.items() if words in text), text)
    return f"{name} from hop {position(node, route)}"


class Eclair(Peer):
    # It cannot hold an HTLC, but it can forward one to a node that does.
    holder: LdkNode | None = None

    def command(self) -> list[str | Path]:
        if self.name not in self.chain.call("listwallets"):
            self.chain.call("createwallet", self.name)
        address = self.machine.address
        (self.folder / "eclair.conf").write_text(
            f"""eclair {{
            chain = regtest
            server {{ binding-ip = "{address}", public-ips = ["{address}"] }}
            api {{ enabled = true, binding-ip = "{address}", password = regtest }}
            bitcoind {{
              host = "{bitcoind.ADDRESS}", rpcport = {bitcoind.PORT}, wallet = {self.name}
              rpcuser = {bitcoind.USER}, rpcpassword = {bitcoind.PASSWORD}
              zmqblock = "{bitcoind.ZMQ_HASHES}", zmqtx = "{bitcoind.ZMQ_TRANSACTIONS}"
            }}
            # On regtest it asks bitcoind for no estimate.
            on-chain-fees.default-feerates {{ minimum = 1, slow = 1, medium = 2 }}
            # Or it could not be made to send an expiry that is too soon.
            send.recipient-final-expiry {{ min-delta = 0, max-delta = 0 }}
            # Nor one that is too far.
            channel.max-expiry-delta-blocks = 2100
            blockchain-watchdog.sources = []
            router.broadcast-interval = 2 seconds
            }}"""
        )
        return [self.program, f"-Declair.datadir={self.folder}", "-J-Xmx512m"]

    def call(self, method: str, **params: str | int) -> Json:
        body = urllib.parse.urlencode(params)
        return web.call(f"{self.machine.address}:8080", f"/{method}", body, ":regtest", kind=FORM)

    def identity(self) -> tuple[str, str]:
        info = self.call("getinfo")
        return info["nodeId"], f"Eclair {info['version'].split('-')[0]}"

    def height(self) -> int:
        return int(self.call("getinfo")["blockHeight"])

    def new_address(self) -> str:
        return str(self.call("getnewaddress"))

    def open(self, node: str, address: str, capacity_sat: int, push_sat: int) -> None:
        self.call("connect", uri=f"{node}@{address}:{PORT}")
        is_public = "false" if self.holder and node == self.holder.id else "true"
        amounts = {"fundingSatoshis": capacity_sat, "pushMsat": push_sat * 1000}
        kind = "anchor_outputs_zero_fee_htlc_tx"
        said = self.call(
            "open", nodeId=node, channelType=kind, announceChannel=is_public, **amounts
        )
        expect(said.startswith("created channel"), f"{self.name}: {said}")

    def channels(self) -> list[Channel]:
        found = []
        for row in self.call("channels"):
            data = row["data"]
            if data["type"] != "DATA_NORMAL" or data.get("localShutdown"):
                continue
            if self.holder and row["nodeId"] == self.holder.id:
                continue
            commitment = data["commitments"]["active"][0]
            if "shortChannelId" in commitment["localFunding"]:
                spec = commitment["localCommit"]["spec"]
                found.append(
                    Channel(
                        commitment["localFunding"]["shortChannelId"],
                        commitment["fundingInput"],
                        row["state"] == "NORMAL",
                        spec["toLocal"] // 1000,
                        len(spec["htlcs"]),
                    )
                )
        return found

    def close(self, channel: Channel, force: bool) -> None:
        self.call("forceclose" if force else "close", shortChannelId=channel.short_id)

    def invoice(self, amount_msat: int) -> Invoice:
        made = self.call("createinvoice", description="interop", amountMsat=amount_msat)
        return Invoice(made["serialized"], made["paymentHash"])

    def pay(self, invoice: Invoice) -> bool:
        # The call gives up before the payment does, so it may end with an error and no outcome.
        def outcome() -> set[str] | None:
            parts = self.call("getsentinfo", paymentHash=invoice.hash)
            states = {part["status"]["type"] for part in parts}
            return None if "pending" in states else states

        try:
            said = self.call("payinvoice", invoice=invoice.text, blocking="true")
        except Failure:
            return "sent" in until(f"{self.name}'s payment", outcome, web.TIMEOUT_S)
        return bool(said["type"] == "payment-sent")

    def was_paid(self, invoice: Invoice) -> bool:
        status = self.call("getreceivedinfo", paymentHash=invoice.hash)["status"]
        return bool(status["type"] == "received")

    def send_along(self, route: list[Hop]) -> str:
        if self.holder is None:
            raise NotImplementedError("it needs ldk-node to write its invoices")
        invoice = self.holder.forge(route)
        said = self.call("payinvoice", invoice=invoice.text, blocking="true", maxAttempts=1)
        if not (read := said["failures"][0].get("e")):
            return str(said["failures"])
        return describe(read["failureMessage"], read["originNode"], route)

    def keysend(self, hop: Hop) -> str:
        sent = self.call("sendtonode", nodeId=hop.node, amountMsat=hop.amount_msat, maxAttempts=1)

        def failures() -> Json:
            return [
                f
                for p in self.call("getsentinfo", id=sent)
                for f in p["status"].get("failures", [])
            ]

        read = until("the keysend to fail", failures)[0]
        return describe(read["failureMessage"], read["failedNode"], [hop])

    def hold(self, amount_msat: int, preimage: bytes) -> Invoice:
        if self.holder is None:
            raise NotImplementedError("it needs ldk-node behind it")
        return self.holder.hold(amount_msat, preimage)

    def release(self, preimage: bytes, settle: bool) -> None:
        assert self.holder
        self.holder.release(preimage, settle)
