"""LND, through its REST API."""

import base64
import hashlib
import json
import os
from pathlib import Path

import bitcoind
import web
from machines import expect
from peer import PORT, Channel, Hop, Invoice, Peer
from web import Json

KEYSEND = 5_482_373_484


def encode(data: bytes) -> str:
    return base64.b64encode(data).decode()


def short_id(number: int) -> str:
    return f"{number >> 40}x{number >> 16 & 0xFFFFFF}x{number & 0xFFFF}"


def number(short_id: str) -> int:
    block, transaction, output = map(int, short_id.split("x"))
    return block << 40 | transaction << 16 | output


class Lnd(Peer):
    more_options = ""

    def command(self) -> list[str | Path]:
        address = self.machine.address
        options = f"""lnddir={self.folder} listen={address}:{PORT} externalip={address}:{PORT}
            restlisten={address}:8080 no-rest-tls no-macaroons noseedbackup nobootstrap
            bitcoin.regtest bitcoin.node=bitcoind bitcoind.rpchost={bitcoind.ADDRESS}
            bitcoind.rpcuser={bitcoind.USER} bitcoind.rpcpass={bitcoind.PASSWORD}
            bitcoind.zmqpubrawblock={bitcoind.ZMQ_BLOCKS}
            bitcoind.zmqpubrawtx={bitcoind.ZMQ_TRANSACTIONS} logging.file.disable
            trickledelay=500 gossip.sub-batch-delay=100ms maxpendingchannels=100
            max-cltv-expiry=2100 {self.more_options}"""
        return [self.program, *(f"--{option}" for option in options.split())]

    def macaroon(self) -> bytes:
        return b""

    def call(self, path: str, body: Json = None, method: str = "") -> Json:
        text = None if body is None else json.dumps(body)
        answer = web.call(
            f"{self.machine.address}:8080", path, text, method=method, macaroon=self.macaroon()
        )
        expect(not answer.get("error"), f"{self.name}{path}: {answer}")
        return answer.get("result", answer)

    def identity(self) -> tuple[str, str] | None:
        if self.call("/v1/state")["state"] != "SERVER_ACTIVE":
            return None
        info = self.call("/v1/getinfo")
        return info["identity_pubkey"], f"LND {info['version'].split()[0]}"

    def height(self) -> int:
        info = self.call("/v1/getinfo")
        return int(info["block_height"]) if info["synced_to_chain"] else 0

    def new_address(self) -> str:
        return str(self.call("/v1/newaddress")["address"])

    def open(self, node: str, address: str, capacity_sat: int, push_sat: int) -> None:
        if all(peer["pub_key"] != node for peer in self.call("/v1/peers")["peers"]):
            self.call("/v1/peers", {"addr": {"pubkey": node, "host": f"{address}:{PORT}"}})
        amounts = {"local_funding_amount": capacity_sat, "push_sat": push_sat}
        self.call("/v1/channels", {"node_pubkey": encode(bytes.fromhex(node))} | amounts)

    def open_private(self, node: str, count: int, capacity_sat: int) -> None:
        """In one transaction, with half of each pushed."""
        channel = {
            "node_pubkey": encode(bytes.fromhex(node)),
            "local_funding_amount": capacity_sat,
            "push_sat": capacity_sat // 2,
            "private": True,
        }
        self.call("/v1/channels/batch", {"channels": [channel] * count, "sat_per_vbyte": 2})

    def channels(self) -> list[Channel]:
        return [
            Channel(
                short_id(int(row["scid"] if "scid" in row else row["chan_id"])),
                row["channel_point"],
                row["active"],
                int(row["local_balance"]) + (int(row["commit_fee"]) if row["initiator"] else 0),
                len(row["pending_htlcs"]),
            )
            for row in self.call("/v1/channels")["channels"]
        ]

    def close(self, channel: Channel, force: bool) -> None:
        path = f"/v1/channels/{channel.point.replace(':', '/')}"
        self.call(f"{path}?{'force=true' if force else 'no_wait=true'}", method="DELETE")

    def offer_simple_close(self) -> None:
        self.more_options = "protocol.rbf-coop-close"

    def raise_close(self, channel: Channel, sat_per_vbyte: int) -> None:
        path = f"/v1/channels/{channel.point.replace(':', '/')}"
        self.call(f"{path}?sat_per_vbyte={sat_per_vbyte}", method="DELETE")

    def invoice(self, amount_msat: int, more: Json = None) -> Invoice:
        made = self.call("/v1/invoices", {"value_msat": amount_msat} | (more or {}))
        return Invoice(made["payment_request"], base64.b64decode(made["r_hash"]).hex())

    def blinded_invoice(self, amount_msat: int, real_hops: int, hops: int) -> Invoice:
        """The hops that are not real are padding."""
        paths = {"min_num_real_hops": real_hops, "num_hops": hops}
        return self.invoice(amount_msat, {"is_blinded": True, "blinded_path_config": paths})

    def pay(self, invoice: Invoice) -> bool:
        return self.pay_in_parts(invoice, 0)

    def pay_in_parts(self, invoice: Invoice, part_msat: int) -> bool:
        limits = {"fee_limit_sat": 100, "timeout_seconds": 60, "no_inflight_updates": True}
        limits["max_shard_size_msat"] = part_msat
        status = self.call("/v2/router/send", {"payment_request": invoice.text} | limits)["status"]
        expect(status in ("SUCCEEDED", "FAILED"), f"{self.name}'s payment is {status}")
        if status == "FAILED":
            # It would shun the pair of nodes that failed it, and there is no other route.
            self.call("/v2/router/mc/reset", {})
        return bool(status == "SUCCEEDED")

    def was_paid(self, invoice: Invoice) -> bool:
        return bool(self.call(f"/v1/invoice/{invoice.hash}")["state"] == "SETTLED")

    def send_along(self, route: list[Hop], records: Json = None) -> str:
        height = self.chain.height()
        hops: list[Json] = [
            {
                "pub_key": hop.node,
                "chan_id": number(hop.short_id),
                "amt_to_forward_msat": onward.amount_msat,
                "expiry": height + onward.expiry,
            }
            for hop, onward in zip(route, [*route[1:], route[-1]], strict=True)
        ]
        secret = {"payment_addr": encode(os.urandom(32)), "total_amt_msat": route[-1].amount_msat}
        hops[-1] |= {"custom_records": records} if records else {"mpp_record": secret}
        first = {
            "total_time_lock": height + route[0].expiry,
            "total_amt_msat": route[0].amount_msat,
        }
        body = {"payment_hash": encode(os.urandom(32)), "route": first | {"hops": hops}}
        failure = self.call("/v2/router/route/send", body)["failure"]
        self.call("/v2/router/mc/reset", {})
        return f"{failure['code'].lower()} from hop {failure['failure_source_index']}"

    def keysend(self, hop: Hop) -> str:
        return self.send_along([hop], {KEYSEND: encode(os.urandom(32))})

    def hold(self, amount_msat: int, preimage: bytes) -> Invoice:
        digest = hashlib.sha256(preimage).digest()
        made = self.call("/v2/invoices/hodl", {"hash": encode(digest), "value_msat": amount_msat})
        return Invoice(made["payment_request"], digest.hex())

    def release(self, preimage: bytes, settle: bool) -> None:
        if settle:
            self.call("/v2/invoices/settle", {"preimage": encode(preimage)})
        else:
            digest = hashlib.sha256(preimage).digest()
            self.call("/v2/invoices/cancel", {"payment_hash": encode(digest)})
