"""Eclair, through its HTTP API."""

import urllib.parse
from pathlib import Path

import bitcoind
import web
from machines import Failure, expect, until
from peer import PORT, Channel, Invoice, Peer
from web import Json

FORM = "application/x-www-form-urlencoded"


class Eclair(Peer):
    # It cannot hold an HTLC, but it can forward one to a node that does.
    holder: Peer | None = None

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

    def hold(self, amount_msat: int, preimage: bytes) -> Invoice:
        if self.holder is None:
            raise NotImplementedError("it needs ldk-node behind it")
        return self.holder.hold(amount_msat, preimage)

    def release(self, preimage: bytes, settle: bool) -> None:
        assert self.holder
        self.holder.release(preimage, settle)
