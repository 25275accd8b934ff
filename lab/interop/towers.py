"""Peers cheat while every host is off, and only a tower with a bitcoind of its own is there."""

import hashlib
import os
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import bitcoind
from cluster import Cluster
from machines import Failure, Machine, expect, until
from network import CONFIRMATIONS, Network, together
from peer import Channel, Invoice, Peer
from web import Json

CAPACITY_SAT, PUSH_SAT = 4_000_000, 3_400_000
# The cheat's own HTLC, which it times out, and ours, which it claims.
OFFERED_SAT, RECEIVED_SAT = 3_000_000, 350_000
ANCHOR_SAT = 330
SPIKE_SAT_PER_VBYTE = 40
P2P_PORT = 18444


def sat(output: Json) -> int:
    return round(float(output["value"]) * 10**8)


class Tower:
    """Each step returns a remark for the table, or raises."""

    def __init__(self, network: Network[Cluster], bitcoind_program: Path, out: Path) -> None:
        self.network, self.picket, self.chain = network, network.hub, network.chain
        self.bitcoind, self.out = bitcoind_program, out
        self.cold = self.chain.call("getnewaddress")
        # Each cheat's channels in the copy of its folder, and the preimages that it may use there.
        self.revoked: dict[Peer, list[Channel]] = {}
        self.preimages: dict[Peer, bytes] = {}
        # Each spend in a block since the cheats, by the output that it spends.
        self.spends: dict[str, Json] = {}
        self.read_to = 0
        # The shortest that a cheat must wait. This is what LND asks on a channel that moves in.
        self.delay = 360

    def set_up(self) -> str:
        self.machine = machine = Machine("tower", 8, self.out / "tower")
        (machine.folder / "bitcoin.conf").write_text(
            f"""regtest=1\ncorepolicy=1\n[regtest]\nconnect=0\nbind={machine.address}:{P2P_PORT}
            listen=1\nlistenonion=0\nnatpmp=0\nwhitelist=noban@{bitcoind.ADDRESS}\ndisablewallet=1
            rpcuser={bitcoind.USER}\nrpcpassword={bitcoind.PASSWORD}\n"""
        )
        machine.start("bitcoind", self.bitcoind, f"-datadir={machine.folder}")

        def is_connected() -> bool:
            self.chain.call("addnode", f"{machine.address}:{P2P_PORT}", "onetry")
            return bool(self.chain.call("getconnectioncount"))

        until("the tower's bitcoind", is_connected)
        url = f"http://{bitcoind.USER}:{bitcoind.PASSWORD}@127.0.0.1:{bitcoind.PORT}"
        flags = ("--pay-to", self.cold, "--chain", url, "--data-dir", "data")
        self.picket.ask(
            "tower", "add", machine.address, *flags, "--out", str(self.out / "settings")
        )
        self.start()
        return ""

    def start(self) -> None:
        config = self.out / "settings/tower.toml"
        self.machine.start("tower", self.picket.program, "tower", "--config", config)

    def keep_old_states(self) -> str:
        """Of each program, one keeps its first state, and one a state that is mostly HTLCs."""
        peers, self.delay = self.network.peers, 144
        self.picket.ask("settings", "set", f"channels.contest_delay_blocks={self.delay}")
        for peer in peers:
            self.picket.open(peer, CAPACITY_SAT, PUSH_SAT)
        until("the fundings", lambda: len(self.chain.call("getrawmempool")) >= len(peers))
        self.network.mine(CONFIRMATIONS)
        for peer in peers:
            until(f"{peer.name}'s channel", partial(is_active, peer))
        together(self.keep, peers[::2])
        together(self.keep_with_htlcs, peers[1::2])
        together(partial(self.pay_us, 20), peers)
        return f"{OFFERED_SAT + RECEIVED_SAT} of {CAPACITY_SAT} sat in HTLCs"

    def keep(self, peer: Peer) -> None:
        self.revoked[peer] = peer.channels()
        peer.snapshot(peer.folder.with_suffix(".old"))

    def keep_with_htlcs(self, peer: Peer) -> None:
        ours, theirs = os.urandom(32), os.urandom(32)
        self.pay_us(1, peer)
        with ThreadPoolExecutor() as payers:
            invoice = self.invoice(OFFERED_SAT, "--hold", hashlib.sha256(ours).hexdigest())
            offered = payers.submit(peer.pay, invoice)
            received = payers.submit(
                self.picket.ask, "pay", peer.hold(RECEIVED_SAT * 1000, theirs).text
            )
            try:
                until(f"{peer.name}'s HTLCs", lambda: peer.htlcs() >= 2, 60)
                # No program says when both of its commitments have the last one.
                time.sleep(3)
                self.keep(peer)
            finally:
                self.picket.ask("settle-invoice", ours.hex())
                peer.release(theirs, True)
            expect(offered.result() and received.result(), "a payment failed")
        self.preimages[peer] = theirs

    def invoice(self, amount_sat: int, *flags: str) -> Invoice:
        made = self.picket.ask("invoice", amount_sat, *flags)[0]
        return Invoice(made["invoice"], made["hash"])

    def pay_us(self, times: int, peer: Peer) -> None:
        for _ in range(times):
            until(f"{peer.name}'s payment", lambda: peer.pay(self.invoice(5_000)))

    def cheat(self) -> str:
        """The tower is restarted once the hosts are off, so it has only its disk."""
        until("the HTLCs to end", lambda: not any(peer.htlcs() for peer in self.revoked))
        time.sleep(2)
        until("the tower", self.is_level)
        for host in self.picket.hosts:
            host.lose_power()
        self.channels = self.restart()
        self.read_to = self.chain.height()
        together(self.close_from_copy, list(self.revoked))
        self.mine(1)
        time.sleep(3)
        for peer, preimage in self.preimages.items():
            until(f"{peer.name} to take its preimage", partial(has_released, peer, preimage))
        return f"{len(self.closes())} channels"

    def is_level(self) -> bool:
        url = f"http://{self.picket.active().address}:9736/metrics"
        with build_opener(ProxyHandler({})).open(url) as answer:
            metrics = answer.read().decode()
        lags = [line for line in metrics.splitlines() if line.startswith("picket_tower_lag_")]
        return len(lags) == 2 and all(float(line.split()[1]) < 1 for line in lags)

    def close_from_copy(self, peer: Peer) -> None:
        peer.stop()
        peer.folder.rename(peer.folder.with_suffix(".honest"))
        peer.folder.with_suffix(".old").rename(peer.folder)
        peer.start()
        for channel in self.revoked[peer]:
            # It closes unasked if the copy's HTLCs have expired.
            with suppress(Failure):
                peer.close(channel, force=True)
        until(
            "the closes",
            lambda: not any(self.chain.is_unspent(it.point) for it in self.revoked[peer]),
        )

    def mine(self, blocks: int, least_sat_per_vbyte: float = 0) -> None:
        """Gives the tower and the cheats a moment at each block."""
        for _ in range(blocks):
            if least_sat_per_vbyte:
                pool = self.chain.call("getrawmempool", True).items()
                rates = {
                    txid: it["fees"]["base"] * 10**8 / it["vsize"]
                    for txid, it in pool
                    if not it["depends"]
                }
                dear = [txid for txid, rate in rates.items() if rate >= least_sat_per_vbyte]
                self.chain.call("generateblock", self.chain.payout, dear)
            else:
                self.chain.mine(1)
            time.sleep(0.6)
        self.read()

    def read(self) -> None:
        while self.read_to < self.chain.height():
            self.read_to += 1
            block = self.chain.call("getblock", self.chain.call("getblockhash", self.read_to), 2)
            for tx in block["tx"][1:]:
                for index, spend in enumerate(tx["vin"]):
                    spent = f"{spend['txid']}:{spend['vout']}"
                    self.spends[spent] = tx | {"index": index, "height": self.read_to}

    def closes(self) -> list[Json]:
        return [self.spends[it.point] for channels in self.revoked.values() for it in channels]

    def outputs(self) -> list[tuple[str, Json]]:
        """Those of the commitments, but for the anchors."""
        every = [(f"{tx['txid']}:{it['n']}", it) for tx in self.closes() for it in tx["vout"]]
        return [(point, it) for point, it in every if sat(it) > ANCHOR_SAT]

    def is_punished(self, point: str) -> bool:
        paid = self.spends.get(point, {}).get("vout", [])
        return [it["scriptPubKey"]["address"] for it in paid] == [self.cold]

    def second_stages(self) -> list[str]:
        """The outputs of the cheats' HTLC transactions."""
        points = [point for point, _ in self.outputs() if not self.is_punished(point)]
        stages = [self.spends[point] for point in points if point in self.spends]
        return [f"{tx['txid']}:{tx['index']}" for tx in stages]

    def balances_punished(self) -> int:
        return sum(self.is_punished(point) for point, _ in self.outputs())

    def spike(self) -> str:
        """The tower's bitcoind has no estimate, so only its rising bids can get in."""
        start = self.chain.height()
        while self.balances_punished() < len(self.closes()):
            expect(
                self.chain.height() < start + self.delay // 2,
                "a balance is not punished in half its delay",
            )
            self.mine(1, SPIKE_SAT_PER_VBYTE)
        self.penalties_from = min(
            self.spends[point]["height"] for point, _ in self.outputs() if self.is_punished(point)
        )
        return f"{self.chain.height() - start} blocks at {SPIKE_SAT_PER_VBYTE} sat/vB"

    def reorganise(self) -> str:
        depth = self.chain.height() + 1 - self.penalties_from
        self.chain.call("invalidateblock", self.chain.call("getblockhash", self.penalties_from))
        self.spends = {k: it for k, it in self.spends.items() if it["height"] < self.penalties_from}
        self.read_to = self.penalties_from - 1
        for _ in range(depth + 1):
            self.chain.call("generateblock", self.chain.call("getnewaddress"), [])
        self.mine(1, 10**6)
        expect(not self.balances_punished(), "the reorganisation has undone nothing")
        return f"{depth} blocks"

    def outlast(self) -> str:
        """Each cheat has every HTLC expire, and then all its delays."""
        htlcs = sum(it.htlcs for channels in self.revoked.values() for it in channels)
        for _ in range(40):
            self.mine(8)
            stages = self.second_stages()
            if len(stages) == htlcs and all(map(self.is_punished, stages)):
                break
        self.network.mine(1_000)
        time.sleep(5)
        self.mine(2)
        stages = self.second_stages()
        expect(
            len(stages) >= 2 * len(self.preimages), f"the cheats made {len(stages)} second stages"
        )
        expect(all(map(self.is_punished, stages)), "a cheat has kept a second stage")
        expect(self.balances_punished() == len(self.closes()), "a cheat has kept its balance")
        taken = [tx for point, tx in self.spends.items() if self.is_punished(point)]
        penalties = {tx["txid"]: tx for tx in taken}.values()
        self.paid_sat = sum(sat(tx["vout"][0]) for tx in penalties)
        self.fees_sat = sum(round(tx["fee"] * 10**8) for tx in penalties)
        return (
            f"{len(stages)} second stages; {self.paid_sat} sat taken, for {self.fees_sat} in fees"
        )

    def come_back(self) -> str:
        self.picket.mend()

        def is_swept() -> bool:
            self.mine(1)
            return all(point in self.spends for point, _ in self.outputs())

        until("the hosts to take the rest", is_swept)
        self.chain.mine(300)
        named = {it.short_id for channels in self.revoked.values() for it in channels}

        def kinds() -> list[str]:
            rows = [
                row for row in self.picket.ask("channels", "--closed") if row["channel"] in named
            ]
            return [row["kind"] for row in rows] if len(rows) == len(named) else []

        expect(all(it.endswith("breach_close") for it in until("the closes", kinds)), str(kinds()))
        # It fails unless the books add up.
        self.picket.ask("balance")
        lines = [it for it in self.picket.ask("export") if it["kind"] == "withdrawal"]
        booked_sat = -sum(int(it["change_msat"]) for it in lines) // 1000
        expect(booked_sat == self.paid_sat + self.fees_sat, f"{booked_sat} sat are booked")
        until("the tower", self.is_level)
        return f"{booked_sat} sat are booked as withdrawn"

    def forget(self) -> str:
        before, log = self.channels, self.machine.folder / "tower.log"
        # An active first looks a minute after it has reached a tower.
        until("the tower to forget", lambda: "has forgotten" in log.read_text(), 300)
        after = self.restart()
        expect(before - after == len(self.closes()), f"it had {before} channels, and has {after}")
        return f"{after} are left"

    def restart(self) -> int:
        """Returns how many channels it has loaded."""

        def counts() -> list[str]:
            return re.findall(r'"channels":(\d+)', (self.machine.folder / "tower.log").read_text())

        starts = len(counts())
        self.machine.kill("tower")
        self.start()
        return int(until("the tower to start", lambda: counts()[starts:])[0])

    def punishment(self) -> dict[str, Callable[[], str]]:
        return {
            "all hosts go off, and the peers cheat": self.cheat,
            "their balances are taken in a fee spike": self.spike,
            "a reorganisation undoes that": self.reorganise,
            "the cheats gain nothing": self.outlast,
            "the hosts return, and their books add up": self.come_back,
            "the tower forgets their channels": self.forget,
        }


def is_active(peer: Peer) -> bool:
    return any(channel.is_active for channel in peer.channels())


def has_released(peer: Peer, preimage: bytes) -> bool:
    peer.release(preimage, True)
    return True
