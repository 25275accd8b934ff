"""Core Lightning, through its JSON-RPC socket."""

import hashlib
import json
import os
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

import bitcoind
import web
from machines import Failure
from peer import PORT, Channel, Hop, Invoice, Peer
from web import Json


class Refusal(Failure):
    def __init__(self, name: str, error: Json) -> None:
        super().__init__(f"{name}: {error['message']}")
        self.data = error.get("data", {})


class CoreLightning(Peer):
    more_options = ""

    def command(self) -> list[str | Path]:
        address = f"{self.machine.address}:{PORT}"
        options = f"""lightning-dir={self.folder} network=regtest bind-addr={address}
            announce-addr={address} disable-dns ignore-fee-limits=false
            bitcoin-rpcconnect={bitcoind.ADDRESS} bitcoin-rpcuser={bitcoind.USER}
            bitcoin-rpcpassword={bitcoind.PASSWORD} bitcoin-datadir={self.folder}
            plugin={Path(__file__).with_name("cln_hold.py")}
            developer dev-bitcoind-poll=1 dev-fast-gossip dev-allow-localhost {self.more_options}"""
        return [self.program, *(f"--{option}" for option in options.split())]

    def call(self, method: str, **params: Json) -> Json:
        request = {"jsonrpc": "2.0", "id": 0, "method": method, "params": params}
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.settimeout(web.TIMEOUT_S)
                connection.connect(str(self.folder / "regtest" / "lightning-rpc"))
                connection.sendall(json.dumps(request).encode())
                with connection.makefile() as lines:
                    answer = json.loads("".join(iter(lambda: lines.readline().strip(), "")))
        except (OSError, ValueError) as error:
            raise Failure(f"{self.name} {method}: {error!r}") from error
        if "error" in answer:
            raise Refusal(self.name, answer["error"])
        return answer["result"]

    def identity(self) -> tuple[str, str]:
        info = self.call("getinfo")
        return info["id"], f"Core Lightning {info['version']}"

    def height(self) -> int:
        return int(self.call("getinfo")["blockheight"])

    def new_address(self) -> str:
        return str(self.call("newaddr", addresstype="bech32")["bech32"])

    def open(self, node: str, address: str, capacity_sat: int, push_sat: int) -> None:
        self.call("connect", id=node, host=address, port=PORT)
        self.call("fundchannel", id=node, amount=capacity_sat, push_msat=push_sat * 1000)

    def channels(self) -> list[Channel]:
        return [
            Channel(
                row["short_channel_id"],
                f"{row['funding_txid']}:{row['funding_outnum']}",
                row["peer_connected"] and row.get("reestablished", False),
                row["to_us_msat"] // 1000,
                len(row["htlcs"]),
            )
            for row in self.call("listpeerchannels")["channels"]
            if row["state"] == "CHANNELD_NORMAL"
        ]

    def close(self, channel: Channel, force: bool) -> None:
        def wait() -> None:
            with suppress(Failure):
                self.call("close", id=channel.short_id, unilateraltimeout=int(force))

        threading.Thread(target=wait, daemon=True).start()

    def splice(self, channel: Channel, sat: int) -> None:
        verb = "splicein" if sat > 0 else "spliceout"
        self.call(verb, channel=self.id_of(channel), amount=str(abs(sat)))

    def replace_splice(self, channel: Channel, fee_sat: int) -> None:
        """With one that only pays this fee."""
        which = {"channel_id": self.id_of(channel)}
        terms = {"relative_amount": -fee_sat, "feerate_per_kw": fee_sat, "force_feerate": True}
        step = self.call("splice_init", **which, **terms)
        while not step.get("commitments_secured"):
            step = self.call("splice_update", **which, psbt=step["psbt"])
        self.call("splice_signed", **which, psbt=step["psbt"])

    def id_of(self, channel: Channel) -> str:
        [row] = self.call("listpeerchannels", short_channel_id=channel.short_id)["channels"]
        return str(row["channel_id"])

    def offer_simple_close(self) -> None:
        self.more_options = "experimental-simple-close"

    def invoice(self, amount_msat: int, preimage: bytes = b"") -> Invoice:
        preimage = preimage or os.urandom(32)
        made = self.call(
            "invoice",
            amount_msat=amount_msat,
            label=preimage.hex(),
            description="",
            preimage=preimage.hex(),
            exposeprivatechannels=[],
        )
        return Invoice(made["bolt11"], made["payment_hash"])

    def pay(self, invoice: Invoice) -> bool:
        try:
            self.call("xpay", invstring=invoice.text, maxfee=100_000)
            return True
        except Refusal as refusal:
            # Its own log does not say why.
            with (self.folder / "failed-payments.log").open("a") as log:
                print(time.strftime("%T"), refusal, file=log)
        # For an hour, it would take an HTLC that a reset cut off for its own channel's limit.
        self.call("askrene-age", layer="xpay", cutoff=int(time.time()) + 1)
        for part in self.call("listsendpays", payment_hash=invoice.hash)["payments"]:
            with suppress(Refusal):
                which = {"partid": part.get("partid", 0), "groupid": part["groupid"]}
                self.call("waitsendpay", payment_hash=invoice.hash, **which)
                return True
        return False

    def offer(self, amount_msat: int) -> str:
        name = os.urandom(8).hex()
        return str(self.call("offer", amount=f"{amount_msat}msat", description=name)["bolt12"])

    def pay_offer(self, offer: str) -> bool:
        invoice = self.call("fetchinvoice", offer=offer)["invoice"]
        return "payment_preimage" in self.call("xpay", invstring=invoice, maxfee=100_000)

    def was_paid(self, invoice: Invoice) -> bool:
        found = self.call("listinvoices", payment_hash=invoice.hash)["invoices"]
        return bool(found[0]["status"] == "paid")

    def send_along(self, route: list[Hop]) -> str:
        hops = [
            {"id": h.node, "channel": h.short_id, "amount_msat": h.amount_msat, "delay": h.expiry}
            for h in route
        ]
        digest = os.urandom(32).hex()
        try:
            self.call("sendpay", route=hops, payment_hash=digest, payment_secret=digest)
            self.call("waitsendpay", payment_hash=digest)
        except Refusal as refusal:
            name = refusal.data.get("failcodename", str(refusal)).lower().removeprefix("wire_")
            return f"{name} from hop {refusal.data.get('erring_index')}"
        return "settled"

    def hold(self, amount_msat: int, preimage: bytes) -> Invoice:
        self.call("hold", hash=hashlib.sha256(preimage).hexdigest())
        return self.invoice(amount_msat, preimage)

    def release(self, preimage: bytes, settle: bool) -> None:
        self.call("release", hash=hashlib.sha256(preimage).hexdigest(), settle=settle)
