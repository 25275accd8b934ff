"""The life of an LND before it moves: channels with every program, and forwards."""

import time
from pathlib import Path

from bitcoind import Bitcoind
from leaving import Leaving, start_database
from lnd import Lnd, number
from load import Load
from machines import Machine, expect, until
from network import CAPACITY_SAT, CONFIRMATIONS, is_funder, mine, together, wait_for_routes
from peer import Channel, Peer

# Only LND takes many channels at once, so the others get this many at most.
ROUNDS = 20
BATCH = 40
# The loads drain these channels one way, and each must still be able to pay afterwards.
SMALL_SAT = 2_000_000
FORWARDING_S = 30
# With no fee, the audit need not know into how many parts a payer split its payment.
OPTIONS = ("--bitcoin.basefee=0", "--bitcoin.feerate=0", "--numgraphsyncpeers=64")


class Incumbent:
    def __init__(
        self,
        programs: dict[str, Path],
        chain: Bitcoind,
        peers: list[Peer],
        out: Path,
        database: str,
    ) -> None:
        self.chain, self.peers, self.database = chain, peers, database
        machine = Machine("leaving", 4, out / "leaving")
        settings = start_database(database, machine, programs.get("etcd"))
        self.lnd = Leaving(programs["lnd"], machine, chain, programs["exporter"], settings)
        self.restart()

    def mine(self, blocks: int) -> None:
        mine(self.chain, [self.lnd, *self.peers], blocks)

    def wait_for_channels(self, count: int) -> None:
        until(
            f"{count} channels",
            lambda: sum(it.is_active for it in self.lnd.channels()) == count,
            600,
        )

    def open(self, total: int) -> str:
        """Each peer gets one announced channel, and the others are private."""
        lnd, count = self.lnd, len(self.peers)
        self.chain.pay([lnd.new_address() for _ in range(30)], 1)
        self.mine(6)
        for peer in self.peers:
            if is_funder(peer):
                peer.open(lnd.id, lnd.machine.address, 2 * CAPACITY_SAT, CAPACITY_SAT)
            else:
                lnd.open(peer.id, peer.machine.address, CAPACITY_SAT, CAPACITY_SAT // 2)
        until("the fundings", lambda: len(self.chain.call("getrawmempool")) == count)
        self.mine(CONFIRMATIONS)
        small = {"local_funding_amount": SMALL_SAT, "push_sat": SMALL_SAT // 2, "private": True}
        while count < total:
            many = [peer for peer in self.peers if isinstance(peer, Lnd)] * BATCH
            batch = (self.peers if count < ROUNDS * len(self.peers) else many)[: total - count]
            lnd.open_batch([(peer, small) for peer in batch])
            count += len(batch)
            self.mine(1)
        self.mine(CONFIRMATIONS)
        self.wait_for_channels(count)
        counts = together(lambda peer: f"{peer.name} {len(peer.channels())}", self.peers)
        return f"{count} channels: {', '.join(counts)}"

    def forward(self) -> str:
        # ldk-node may miss gossip that comes in a burst, and asks for it all on a new connection.
        self.restart()
        wait_for_routes(self.peers)
        load = Load(self.peers, lanes=2, pause_s=0.1)
        time.sleep(FORWARDING_S)
        load.stop()
        load.audit(fee_sat=0)
        return f"{sum(bool(it.is_paid) for it in load.payments)} of {len(load.payments)} payments"

    def use_each_channel(self) -> str:
        def pay(pair: tuple[Peer, Channel]) -> None:
            invoice, channel = pair[0].invoice(2_000_000), number(pair[1].short_id)
            order = {
                "payment_request": invoice.text,
                "outgoing_chan_ids": [channel],
                "no_inflight_updates": True,
            }
            status = self.lnd.call("/v2/router/send", order)["status"]
            expect(status == "SUCCEEDED", f"{pair[1].point} with {pair[0].name}: {status}")

        return f"{len(together(pay, self.first_channels()))} channels"

    def first_channels(self) -> list[tuple[Peer, Channel]]:
        return [(peer, it) for peer in self.peers for it in peer.channels()[:ROUNDS]]

    def close_unmovable(self) -> str:
        lnd, peer = self.lnd, next(peer for peer in self.peers if isinstance(peer, Lnd))
        known = {channel.point for channel in lnd.channels()}
        older = {
            "local_funding_amount": SMALL_SAT,
            "commitment_type": "STATIC_REMOTE_KEY",
            "private": True,
        }
        lnd.open_batch([(peer, older)])
        self.mine(CONFIRMATIONS)
        self.wait_for_channels(len(known) + 1)
        channel = next(it for it in lnd.channels() if it.point not in known)
        report = lnd.take_census()
        expect(f"{channel.point}: it has no anchors" in report, report)
        lnd.close(channel, force=False)
        until("the close", lambda: not self.chain.is_unspent(channel.point))
        self.mine(CONFIRMATIONS)
        return report.splitlines()[1]

    def restart(self, *options: str) -> None:
        if "peer" in self.lnd.machine.programs:
            self.lnd.stop()
        self.lnd.options = [*OPTIONS, *options]
        self.lnd.start()
        self.wait_for_channels(len(self.lnd.channels()))

    def drain(self, address: str) -> None:
        self.restart("--rejecthtlc")
        if self.lnd.call("/v1/balance/blockchain")["total_balance"] != "0":
            self.lnd.send_all(address)
            self.mine(1)
        self.lnd.wait_until_idle()
        until("an empty census", lambda: "Nothing stands in the way" in self.lnd.take_census())
        self.lnd.stamp()
