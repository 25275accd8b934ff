"""Records `crates/import/fixtures` from three real LNDs. It needs `age` and `protoc`."""

import json
import os
import shutil
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from bitcoind import Bitcoind
from leaving import Leaving
from machines import Failure, Machine, expect, run, until
from network import CONFIRMATIONS, mine, together, wait_for_routes
from peer import Channel
from web import Json

PROTO = Path(__file__).parents[2] / "crates/import/proto"
CHANNEL_DB = "data/graph/regtest/channel.db"
KEPT = ("lnd.conf", "password", CHANNEL_DB, "data/chain/bitcoin/regtest/wallet.db")


def protoc(option: str, data: bytes) -> bytes:
    return subprocess.check_output(["protoc", f"-I{PROTO}", option, "export.proto"], input=data)


class Fixture:
    """A hub between `a` and `b`. The log of `b` has no amounts."""

    def __init__(self, programs: dict[str, Path], chain: Bitcoind, out: Path) -> None:
        self.chain, self.out, self.exporter = chain, out, programs["exporter"]
        self.files = out / "fixtures"
        self.files.mkdir()
        databases = {"hub": "", "a": "", "b": "[db]\ndb.no-rev-log-amt-data=true\n"}
        self.nodes = [
            Leaving(
                programs["lnd"],
                Machine(f"lnd-{name}", number, out / name),
                chain,
                self.exporter,
                db,
            )
            for number, (name, db) in enumerate(databases.items(), 10)
        ]
        run("age-keygen", "-o", out / "identity")

    def mine(self, blocks: int) -> None:
        mine(self.chain, [*self.nodes], blocks)

    def open(self) -> None:
        hub, a, b = self.nodes
        together(Leaving.start, self.nodes)
        self.chain.pay([node.new_address() for node in self.nodes], 0.2)
        self.mine(1)
        uneven = {
            "remote_csv_delay": 201,
            "min_htlc_msat": 777,
            "remote_max_htlcs": 33,
            "remote_chan_reserve_sat": 55_555,
            "remote_max_value_in_flight_msat": 3_000_000_000,
            "close_address": self.chain.call("getnewaddress"),
        }
        aliased = {
            "scid_alias": True,
            "commitment_type": "ANCHORS",
            "close_address": self.chain.call("getnewaddress"),
        }
        a.open_batch([(hub, {"local_funding_amount": 5_000_000, "push_sat": 1_000_000})])
        hub.open_batch(
            [
                (b, {"local_funding_amount": 4_000_000, "push_sat": 1_000_000} | uneven),
                (b, {"local_funding_amount": 100_000, "private": True}),
            ]
        )
        self.mine(CONFIRMATIONS)
        until("three channels", lambda: sum(it.is_active for it in hub.channels()) == 3)
        hub.close(min(hub.channels(), key=lambda it: it.balance_sat), force=False)
        policy = {"base_fee_msat": 1234, "fee_rate_ppm": 567, "time_lock_delta": 88}
        discount = {"base_fee_msat": -100, "fee_rate_ppm": -10}
        hub.call("/v1/chanpolicy", {"global": True, "inbound_fee": discount} | policy)
        wait_for_routes([*self.nodes])
        hub.wait_until_idle()
        hub.snapshot(self.out / "hub-early")
        self.hold_htlcs()
        for amount_msat in (3_000_001, 3_000_002, 150_000):
            until("a payment", partial(hub.pay, b.invoice(amount_msat)))
        hub.open_batch([(b, {"local_funding_amount": 200_000, "private": True})])
        b.open_batch([(hub, {"local_funding_amount": 300_000, "private": True} | aliased)])
        self.mine(CONFIRMATIONS)
        until("four channels", lambda: sum(it.is_active for it in hub.channels()) == 4)

    def hold_htlcs(self) -> None:
        """Copies both peers while twins, dust and an HTLC the other way are pending."""
        hub, a, b = self.nodes
        plans = [(a, b, 40_000_000, 20_000_000), (a, b, 100_000, 0), (b, a, 7_000_500, 0)]
        preimages = [os.urandom(32) for _ in plans]
        with ThreadPoolExecutor() as pool:
            for (payer, payee, amount, part), preimage in zip(plans, preimages, strict=True):
                pool.submit(payer.pay_in_parts, payee.hold(amount, preimage), part)
            until("four HTLCs", lambda: [it.htlcs for it in hub.channels()] == [4, 4])
            # A payment that overtakes them shows that they are locked in.
            expect(a.pay(b.invoice(9_000_000)), "a payment failed")
            for peer in (a, b):
                until("its end", partial(lambda it: it.channels()[0].htlcs == 4, peer))
                peer.stop()
                peer.snapshot(self.out / f"{peer.name}-early")
                peer.start()
            until("the peers", lambda: all(it.is_active for it in hub.channels()))
            for (_, payee, _, _), preimage in zip(plans, preimages, strict=True):
                payee.release(preimage, settle=True)

    def leave(self, node: Leaving, name: str) -> Path:
        report = node.take_census()
        expect("Nothing stands in the way" in report, report)
        node.stamp()
        node.stop()
        shutil.copy(node.census, self.files / f"{name}.census")
        folder = node.snapshot(self.out / f"{name}-left")
        self.export(folder, node, "state", name)
        return folder

    def export(self, folder: Path, node: Leaving, kind: str, name: str) -> None:
        census = protoc(
            "--decode=picket.export.Census", node.census.read_bytes().split(b"\n", 1)[1]
        )
        lines = [it for it in census.decode().splitlines() if it.startswith(("node_id", "token"))]
        recipient = run("age-keygen", "-y", self.out / "identity").strip()
        lines += ['cluster_id: "fixture"', f'recipient: "{recipient}"']
        request = protoc("--encode=picket.export.Request", "\n".join(lines).encode())
        options = [f"--lnddir={folder}", node.unlock, f"--rpcserver=unix://{folder}/none"]
        sealed = subprocess.check_output([self.exporter, *options, kind], input=request)
        plain = subprocess.check_output(["age", "-d", "-i", self.out / "identity"], input=sealed)
        (self.files / f"{name}.{kind}").write_bytes(plain)

    def commitments(self, peer: Leaving, folder: Path) -> Json:
        """What the peer broadcasts from that copy."""
        shutil.copytree(folder / "data", peer.folder / "data", dirs_exist_ok=True)
        peer.start()
        for channel in peer.channels():
            # The mempool refuses a second commitment, which LND has noted by then.
            with suppress(Failure):
                peer.close(channel, force=True)
        closes = peer.call("/v1/channels/pending?include_raw_tx=true")["waiting_close_channels"]
        peer.stop()
        return [
            {"outpoint": it["channel"]["channel_point"], "transaction": it["closing_tx_hex"]}
            for it in closes
        ]

    def funding(self, channel: Channel) -> Json:
        height, index, _ = map(int, channel.short_id.split("x"))
        raw = self.chain.call("getrawtransaction", channel.point.split(":")[0])
        return {"outpoint": channel.point, "height": height, "index": index, "transaction": raw}

    def record(self) -> str:
        hub, a, b = self.nodes
        self.open()
        for node in self.nodes:
            node.send_all(self.chain.payout)
        self.mine(1)
        hub.wait_until_idle()
        self.leave(hub, "hub.old")
        hub.start()
        until("a payment", partial(a.pay, hub.invoice(5_000_000)))
        hub.wait_until_idle()
        channels = hub.channels()
        left = {node: self.leave(node, node.folder.name) for node in self.nodes}
        for node, folder in left.items():
            self.export(folder, node, "keys", node.folder.name)
        with tarfile.open(self.files / "lnd.tar.xz", "w:xz") as archive:
            for name in KEPT:
                archive.add(left[hub] / name, name)
        hashes = [self.chain.call("getblockhash", n + 1) for n in range(self.chain.height())]
        record = {
            "fundings": [self.funding(channel) for channel in channels],
            "revoked": [],
            "latest": [],
            "blocks": [self.chain.call("getblock", it, 0) for it in hashes],
        }
        for peer in (a, b):
            record["revoked"] += self.commitments(peer, self.out / f"{peer.name}-early")
            record["latest"] += self.commitments(peer, left[peer])
        (self.files / "chain.json").write_text(json.dumps(record, indent=1) + "\n")
        self.export(self.out / "hub-early", hub, "history", "hub")
        return f"It is in {self.files}"
