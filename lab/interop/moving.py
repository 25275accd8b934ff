"""A real LND, with channels to every program, moves to Picket by docs/operating/moving-in.md."""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from bitcoind import Bitcoind
from leaving import Leaving, start_database
from lnd import Lnd
from load import Load
from machines import Machine, until
from network import CAPACITY_SAT, CONFIRMATIONS, is_funder, mine, together, wait_for_routes
from peer import Peer

# Only LND takes many channels at once, so the others get this many at most.
ROUNDS = 20
BATCH = 40
SMALL_SAT = 400_000
FORWARDING_S = 30


class Move:
    def __init__(
        self,
        programs: dict[str, Path],
        chain: Bitcoind,
        peers: list[Peer],
        out: Path,
        database: str,
    ) -> None:
        self.programs, self.chain, self.peers, self.out = programs, chain, peers, out
        machine = Machine("leaving", 4, out / "leaving")
        settings = start_database(database, machine, programs.get("etcd"))
        self.lnd = Leaving(programs["lnd"], machine, chain, programs["exporter"], settings)
        self.lnd.options = ["--bitcoin.feerate=0", "--numgraphsyncpeers=64"]
        self.lnd.start()

    def all(self, channels: int, takeovers: int, seed: int) -> dict[str, Callable[[], str]]:
        return {
            "LND's channels": partial(self.open, channels),
            "LND forwards": self.forward,
        }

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
        wait_for_routes(self.peers)
        load = Load(self.peers, lanes=2, pause_s=0.1)
        time.sleep(FORWARDING_S)
        load.stop()
        load.audit()
        return f"{sum(bool(it.is_paid) for it in load.payments)} of {len(load.payments)} payments"
