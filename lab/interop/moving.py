"""A real LND moves to Picket, by docs/operating/moving-in.md."""

import copy
import json
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster import Cluster
from flows import FEES_SAT, Flows
from incumbent import Incumbent
from load import Load
from machines import FLOATING, Failure, expect, run, until
from network import Network, together
from peer import Channel, Peer
from takeovers import strike, take_over
from web import Json


def expect_refusal(attempt: Callable[[], object], *texts: str) -> None:
    try:
        attempt()
    except Failure as failure:
        expect(all(text in str(failure) for text in texts), f"another refusal: {failure}")
    else:
        raise Failure(f"no refusal with {texts}")


class Move:
    """Each step returns a remark for the table, or raises."""

    def __init__(self, old: Incumbent, network: Network[Cluster]) -> None:
        self.old, self.lnd, self.network, self.picket = old, old.lnd, network, network.hub
        self.revoked: dict[Flows, list[Channel]] = {}
        # One pair of each program.
        pairs = {type(a): [a, b] for a, b in zip(old.peers[::2], old.peers[1::2], strict=True)}
        self.flows = []
        for pair in pairs.values():
            part = copy.copy(network)
            part.peers = pair
            self.flows.append(Flows(part))

    def all(self, channels: int, takeovers: int, seed: int) -> dict[str, Callable[[], str]]:
        return {
            "LND's channels": partial(self.old.open, channels),
            "the census names one without anchors": self.old.close_unmovable,
            "LND forwards": self.old.forward,
            "LND pays over each channel": self.old.use_each_channel,
            "peers keep states with HTLCs": self.keep_old_states,
            "keys and history, while LND runs": self.go_ahead,
            "an HTLC and a coin are refused by name": self.refusals,
            "a trial, a takeover and an undo": self.try_and_undo,
            "LND forwards again": self.old.forward,
            "an old copy is refused": self.old_copy,
            "the move": self.move,
            "Picket pays over each channel": self.use_each_channel,
            "takeovers": lambda: take_over(self.network, takeovers, seed, fee_sat=0)[0],
            "closes by each side": self.closes,
            "states from before the move are punished": self.cheats,
        }

    def step(self, verb: str, folder: Path | None = None, census: Path | None = None) -> Json:
        config = self.picket.hosts[0].folder / "picket.toml"
        words: list[str | Path] = ["import", verb, "--json", "--config", config]
        if verb == "prove":
            words += ["--census", census or self.lnd.census]
        if verb == "try":
            words += ["--wait", "120"]
        exporter = [*self.lnd.exporter, f"--lnddir={folder or self.lnd.folder}"]
        return json.loads(run(self.picket.program, *words, "--", *exporter))[0]

    def keep_old_states(self) -> str:
        self.revoked = {flows: flows.keep_old_state() for flows in self.flows}
        return f"{sum(map(len, self.revoked.values()))} channels"

    def go_ahead(self) -> str:
        self.paid = self.old.peers[0].invoice(1_000_000)
        expect(self.lnd.pay(self.paid), "LND's payment failed")
        self.points = [channel.point for channel in self.lnd.channels()]
        folder = self.lnd.folder
        if self.old.database == "bolt":
            folder = self.lnd.snapshot(folder.with_suffix(".snapshot"))
        start = time.monotonic()
        keys = self.step("keys", folder)
        for host in self.picket.hosts[1:]:
            shutil.copy(keys["file"], host.folder)
        self.picket.id = keys["node_id"]
        # Each instance restarts to load that file.
        states = until("the history", partial(self.step, "history", folder))["revoked_states"]
        self.picket.wait_until_whole()
        self.picket.check_copy()
        return f"{states} revoked states in {time.monotonic() - start:.1f} s"

    def refusals(self) -> str:
        flows = self.flows[0]
        (held,) = flows.hold([(flows.a, flows.b)])
        names = [f"{it.point}: it has pending HTLCs" for it in self.lnd.channels() if it.htlcs]
        self.lnd.take_census()
        self.lnd.stamp()
        expect_refusal(partial(self.step, "prove"), "LND answers")
        self.lnd.stop()
        expect_refusal(partial(self.step, "prove"), *names, "still in LND's wallet")
        self.old.restart()
        held.payee.release(held.preimage, True)
        expect(held.is_paid.result(), "the held payment failed")
        return ""

    def expect_lnd_refuses(self) -> None:
        start = self.lnd.machine.inside("timeout", "60", *self.lnd.command())
        expect_refusal(partial(run, *start), "this node has moved to Picket")

    def expect_all_open(self) -> None:
        closed = [point for point in self.points if not self.network.chain.is_unspent(point)]
        expect(not closed, f"{closed} have closed")

    def hear_peers(self) -> None:
        states = self.step("try")["states"]
        expect(states == f"{len(self.points)} agreed", states)

    def try_and_undo(self) -> str:
        self.old.drain(self.picket.new_address())
        self.lnd.stop()
        self.copy = self.lnd.snapshot(self.lnd.folder.with_suffix(".old"))
        self.step("prove")
        self.hear_peers()
        self.expect_lnd_refuses()
        strike(self.picket, self.picket.active(), "crash")
        self.hear_peers()
        self.step("undo")
        self.old.restart()
        self.expect_all_open()
        return ""

    def old_copy(self) -> str:
        """With its own census it passes every proof, and only the peers can tell."""
        if self.old.database.startswith(("postgres", "etcd")):
            raise NotImplementedError("the database is not in LND's folder")
        self.lnd.take_census()
        self.lnd.stamp()
        self.lnd.stop()
        expect_refusal(partial(self.step, "prove", self.copy), "lacks the census's stamp")
        self.step("prove", self.copy, self.copy / "census")
        states = self.step("try", self.copy)["states"]
        expect_refusal(partial(self.step, "commit", self.copy), "proved its state to be old")
        self.step("undo", self.copy)
        self.old.restart()
        self.expect_all_open()
        return str(states)

    def move(self) -> str:
        self.old.drain(self.picket.new_address())
        times: dict[str, float] = {}
        steps: dict[str, Callable[[], object]] = {
            "stopping LND": self.lnd.stop,
            "prove": partial(self.step, "prove"),
            "try": self.hear_peers,
            "commit": partial(self.step, "commit"),
            "every channel active and every peer served": self.wait_for_service,
        }
        for name, step in steps.items():
            start = time.monotonic()
            step()
            times[name] = time.monotonic() - start
        self.expect_all_open()
        self.expect_lnd_refuses()
        expect_refusal(partial(self.step, "undo"), "live")
        parts = ", ".join(f"{name} {seconds:.1f} s" for name, seconds in times.items())
        said = f"{len(self.points)} channels, offline for {sum(times.values()):.0f} s: {parts}"
        expect(sum(times.values()) < 300, said)
        return said

    def wait_for_service(self) -> None:
        peers = self.network.peers
        until("every channel", lambda: all(it.is_active for p in peers for it in p.channels()), 300)
        load = Load(peers, lanes=1, pause_s=0.1)
        until("payments", lambda: len(load.served(0)) == len(peers), 300)
        load.stop()

    def use_each_channel(self) -> str:
        def pay(pair: tuple[Peer, Channel]) -> None:
            self.picket.ask("pay", pair[0].invoice(3_000_000).text, "--from", pair[1].short_id)

        expect_refusal(partial(self.picket.ask, "pay", self.paid.text), "paid")
        return f"{len(together(pay, self.old.first_channels()))} channels"

    def closes(self) -> str:
        ways = {
            (True, False): "cooperative_close",
            (False, False): "cooperative_close",
            (True, True): "force_close",
            (False, True): "remote_force_close",
        }
        revoked = {it.point for channels in self.revoked.values() for it in channels}
        first, closing = self.flows[0], {}
        before = first.wealth()
        for flows in self.flows:
            # We funded all of `b`'s. `a` funded its largest, unless that is kept for the cheat.
            for peer in flows.peers:
                spare = [channel for channel in peer.channels() if channel.point not in revoked]
                spare.sort(key=lambda channel: -channel.balance_sat)
                for channel, (way, kind) in zip(spare, ways.items(), strict=False):
                    # Core Lightning uses force only if it gets no answer.
                    if kind == "remote_force_close":
                        peer.machine.ignore(FLOATING)
                    flows.close(peer, channel, *way)
                    flows.wait_for_spends([channel])
                    peer.machine.raise_firewall()
                    closing[channel.point] = channel, kind
        for channel, kind in closing.values():
            first.settle_on_chain([channel], kind, 0)
        cost = before - first.wealth()
        expect(cost < len(closing) * FEES_SAT // 6, f"they cost us {cost} sat")
        return f"{len(closing)} channels, and our funds changed by {-cost} sat"

    def cheats(self) -> str:
        self.network.mine(1)
        return ", ".join(f"{it.a.name}: {it.cheat(old)}" for it, old in self.revoked.items())
