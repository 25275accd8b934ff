"""Takeovers in the middle of what peers do besides paying."""

import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from cln import CoreLightning
from cluster import SERVICES
from load import Load
from machines import Failure, Machine, expect, run, send, until
from network import CAPACITY_SAT, CONFIRMATIONS, is_funder, together
from peer import Channel, Peer
from streams import Streams

# About as long as an exchange takes.
LEAD_S = 0.7
# Up to the block at which a channel is announced.
STRUCK_BLOCKS = 6
# By then a close is final.
BURIED_BLOCKS = 150


class Chores:
    """Every peer begins a chore at a moment of its own, shortly before each fault."""

    def __init__(self, trial: Streams) -> None:
        self.trial, self.network, self.picket = trial, trial.network, trial.picket
        self.peers, self.chain, self.draws = trial.peers, trial.network.chain, trial.draws
        self.first = {peer: peer.channels()[0] for peer in self.peers}
        self.address = self.picket.address()

    def all(self) -> dict[str, Callable[[], str]]:
        return {
            "pings, fee updates and gossip": partial(self.repeat, self.chat),
            "peers that stop reading": partial(self.repeat, self.stall),
            "peers that reconnect": partial(self.repeat, self.hang_up, may_end=True),
            "opening and closing": self.channels,
            "old disks": self.old_disks,
        }

    def amid(self, load: Load, chore: Callable[[Peer], None], may_end: bool = False) -> None:
        def do(peer: Peer) -> None:
            time.sleep(self.draws.uniform(0, LEAD_S))
            chore(peer)

        fault, host = self.trial.aim()
        with ThreadPoolExecutor(len(self.peers)) as pool:
            doing = pool.map(do, self.peers)
            time.sleep(LEAD_S)
            start = self.trial.strike(host, fault)
            list(doing)
        self.trial.recover(load, fault, start, may_end)
        closed = [p.name for p, it in self.first.items() if not self.chain.is_unspent(it.point)]
        expect(not closed, f"the channels of {closed} closed")

    def repeat(self, chore: Callable[[Peer], None], may_end: bool = False) -> str:
        with self.trial.paying(chore.__name__, may_end) as load:
            for _ in range(self.trial.count):
                self.amid(load, chore, may_end)
        return load.summary()

    def chat(self, peer: Peer) -> None:
        if peer is self.peers[0]:
            most_msat = self.draws.randrange(10**9, 2 * 10**9)
            # The fault may cut the operator's call off.
            with suppress(Failure):
                self.picket.ask("fees", "--all", "--max-htlc-msat", most_msat)
        if isinstance(peer, CoreLightning):
            if is_funder(peer):
                peer.call("dev-feerate", id=self.picket.id, feerate=self.draws.randrange(600, 2500))
            for size in (100, 60_000, 3_000):
                peer.call("ping", id=self.picket.id, len=size, pongbytes=size)

    def stall(self, peer: Peer) -> None:
        if self.draws.random() < 0.5:
            send(pids := peer.machine.family("peer"), signal.SIGSTOP)
            time.sleep(self.draws.uniform(0, 4))
            send(pids, signal.SIGCONT)

    def hang_up(self, peer: Peer) -> None:
        run(*peer.machine.inside("ss", "--kill", "--tcp", "dst", self.address))

    def channels(self) -> str:
        """Each round has a fault in the openings, one at each block, and one in the closes."""
        load, refused = Load(self.peers, lanes=1, pause_s=0.1), list[Peer]()

        def try_to_open(peer: Peer) -> None:
            try:
                self.open(peer)
            except Failure:
                refused.append(peer)

        for number in range(-(-self.trial.count // (STRUCK_BLOCKS + 2))):
            before = len(refused)
            self.amid(load, try_to_open)
            together(self.open, refused[before:])
            for _ in range(STRUCK_BLOCKS):
                self.amid(load, lambda peer: self.chain.mine(int(peer is self.peers[0])))
            self.mine(CONFIRMATIONS - STRUCK_BLOCKS)
            self.close_the_new(load, by_us=number % 2 == 1)
        load.stop()
        load.outcomes()
        self.network.mine(BURIED_BLOCKS)
        until("the closes", lambda: len(self.picket.ask("channels")) == len(self.peers))
        closed = until("their list", lambda: self.picket.ask("channels", "--closed"))
        kinds = Counter(row["kind"] for row in closed)
        expect(set(kinds) == {"cooperative_close"}, f"the closes were {dict(kinds)}")
        return f"{kinds.total()} channels, {len(refused)} openings failed. {load.summary()}"

    def open(self, peer: Peer) -> None:
        if is_funder(peer):
            peer.open(self.picket.id, self.address, CAPACITY_SAT, 0)
        else:
            self.picket.open(peer, CAPACITY_SAT, 0)

    def mine(self, blocks: int) -> None:
        """Slowly, or a payee would see an HTLC expire."""
        for _ in range(blocks):
            self.network.mine(1)
            time.sleep(1)

    def close_the_new(self, load: Load, by_us: bool) -> None:
        def new(peer: Peer) -> list[Channel]:
            return [it for it in peer.channels() if it.point != self.first[peer].point]

        def close(peer: Peer) -> None:
            # The fault may cut our call off, and LDK refuses while it has an update to sign.
            for channel in channels[peer]:
                until("a close to begin", partial(ask, peer, channel), 30)

        def ask(peer: Peer, channel: Channel) -> bool:
            if not by_us:
                peer.close(channel, force=False)
            elif self.chain.is_unspent(channel.point):
                self.picket.ask("close", channel.short_id)
            return True

        def are_ready() -> bool:
            states = [row["state"] for row in self.picket.ask("channels")]
            return states == ["active"] * sum(len(peer.channels()) for peer in self.peers)

        until("the new channels", are_ready)
        channels = {peer: new(peer) for peer in self.peers}
        points = [channel.point for its in channels.values() for channel in its]
        self.amid(load, close)
        until("the closes", lambda: not any(map(self.chain.is_unspent, points)))
        self.mine(CONFIRMATIONS)

    def old_disks(self) -> str:
        """One host at a time goes back to a copy, which nobody notices. Then all three do."""
        hosts = self.picket.hosts
        pids = [pid for host in hosts for it in SERVICES for pid in host.family(it)]
        send(pids, signal.SIGSTOP)
        run("cp", "-a", hosts[0].folder.parent, self.trial.out / "old")
        send(pids, signal.SIGCONT)
        with self.trial.paying("old-disks") as load:
            for _ in hosts:
                host = self.picket.active()
                start = self.trial.strike(host, "host loss")
                self.restore(host)
                self.trial.recover(load, "host loss", start)
        for host in hosts:
            host.lose_power()
            self.restore(host)
        for host in hosts:
            host.plug_in()
            self.picket.boot(host)
        until("a halt", lambda: self.picket.logged("halting the cluster"))
        expect(not self.picket.logged("force-closing"), "we closed a channel from an old state")
        self.trial.wire.expect_one_content()
        return load.summary()

    def restore(self, host: Machine) -> None:
        shutil.rmtree(host.folder / "data")
        run("cp", "-a", self.trial.out / "old" / host.name / "data", host.folder)
