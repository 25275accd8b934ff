"""A real LND moves to Picket, by docs/operating/moving-in.md."""

import copy
import itertools
import json
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster import SERVICES, Cluster
from flows import FEES_SAT, Flows
from incumbent import Incumbent
from leaving import copy_on_server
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
            "a trial and an undo, through copies, the ceiling and kills": self.try_and_undo,
            "LND forwards again": self.old.forward,
            "an old copy is refused": self.old_copy,
            "the move": self.move,
            "Picket pays over each channel": self.use_each_channel,
            "takeovers": lambda: take_over(self.network, takeovers, seed, fee_sat=0)[0],
            "closes by each side": self.closes,
            "states from before the move are punished": self.cheats,
            "a total loss, and recovery from the safe": self.total_loss,
        }

    def before_cheats(self, revoked: dict[Peer, list[Channel]]) -> dict[str, Callable[[], str]]:
        """A plain move. It fills in who keeps a state that was revoked while LND ran."""

        def keep() -> str:
            said = self.keep_old_states()
            revoked.update({flows.a: channels for flows, channels in self.revoked.items()})
            return said

        return {
            "LND's channels": partial(self.old.open, 0),
            "LND forwards": self.old.forward,
            "peers keep states with HTLCs": keep,
            "keys and history, while LND runs": self.go_ahead,
            "the move": self.move,
        }

    def step(self, verb: str, folder: Path | None = None, census: Path | None = None) -> Json:
        return json.loads(run(*self.command(verb, folder, census)))[0]

    def command(
        self, verb: str, folder: Path | None = None, census: Path | None = None
    ) -> list[str | Path]:
        config = self.picket.hosts[0].folder / "picket.toml"
        words: list[str | Path] = ["import", verb, "--json", "--config", config]
        if verb == "prove":
            words += ["--census", census or self.lnd.census]
        if verb == "try":
            words += ["--wait", "120"]
        exporter = [*self.lnd.exporter, f"--lnddir={folder or self.lnd.folder}"]
        return [self.picket.program, *words, "--", *exporter]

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

    def copy_database(self, name: str) -> Path:
        """Returns a folder whose lnd.conf names the copy."""
        folder = self.lnd.snapshot(self.lnd.folder.with_suffix(f".{name}"))
        copy_on_server(self.old.database, self.lnd.machine, folder / "lnd.conf", name)
        return folder

    def expect_copy_refused(self, folder: Path, verb: str) -> None:
        expect_refusal(partial(self.step, verb, folder), "not the database that LND ran on")

    def try_and_undo(self) -> str:
        self.old.drain(self.picket.new_address())
        self.lnd.stop()
        self.copy = self.copy_database("old")
        self.expect_copy_refused(self.copy, "prove")
        self.picket.ask("settings", "set", "funds.ceiling_sat=1000")
        expect_refusal(partial(self.step, "prove"), "past its ceiling")
        self.picket.ask("settings", "set", f"funds.ceiling_sat={10**11}")
        kills = self.through_kills("prove")
        self.expect_copy_refused(self.copy, "try")
        kills += self.through_kills("try")
        self.hear_peers()
        self.expect_copy_refused(self.copy, "undo")
        self.expect_copy_refused(self.copy_database("marked"), "undo")
        self.expect_lnd_refuses()
        strike(self.picket, self.picket.active(), "crash")
        self.hear_peers()
        kills += self.through_kills("undo")
        self.old.restart()
        self.expect_all_open()
        return f"{kills} kills"

    def through_kills(self, verb: str) -> int:
        """Kills the command with its exporter, each time later, until it ends first."""
        for kills in itertools.count():
            seconds = f"{0.05 * 1.2**kills:.3f}"
            command = ["timeout", "--signal=KILL", seconds, *self.command(verb)]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            if done.returncode != -signal.SIGKILL:
                break
        expect(done.returncode == 0, done.stderr)
        return kills

    def old_copy(self) -> str:
        """Put back over the live files, it passes every proof, and only the peers can tell."""
        if self.old.database.startswith(("postgres", "etcd")):
            raise NotImplementedError("the database is not in LND's folder")
        self.lnd.take_census()
        stamp = [*self.lnd.exporter, f"--datadir={self.copy}/data", "--census", self.lnd.census]
        expect_refusal(partial(run, *stamp, "stamp"), "LND does not run on")
        self.lnd.stamp()
        self.lnd.stop()
        live, census = self.copy_database("live"), self.copy / "census"
        self.put_back(self.copy)
        expect_refusal(partial(self.step, "prove"), "lacks the census's stamp")
        self.step("prove", census=census)
        states = self.step("try")["states"]
        expect_refusal(partial(self.step, "commit"), "proved its state to be old")
        for _ in range(2):
            said = run("sh", "-c", '"$@" 2>&1', "sh", *self.command("undo"))
            expect("Never start LND on" in said and "Start LND now" not in said, said)
            strike(self.picket, self.picket.active(), "crash")
        expect_refusal(partial(self.step, "prove", census=census), "proved its state to be old")
        self.put_back(live)
        self.old.restart()
        self.expect_all_open()
        return str(states)

    def put_back(self, folder: Path) -> None:
        shutil.copytree(folder / "data", self.lnd.folder / "data", dirs_exist_ok=True)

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

    def total_loss(self) -> str:
        """The cheats close with old balances, so only those with the others are due."""
        picket, chain, first = self.picket, self.network.chain, self.flows[0]
        honest = {peer.id for peer in self.network.peers} - {it.a.id for it in self.flows}
        rows = picket.ask("channels")
        due = sum(row["local_sat"] for row in rows if row["peer"] in honest)
        if not due:
            raise NotImplementedError("the closes have left too few channels")
        host, address = picket.active(), chain.call("getnewaddress")
        safe = host.folder.with_name("safe")
        listed = shutil.copy(host.folder / "data/node/channels.json", safe)
        for each in picket.hosts:
            for service in SERVICES:
                each.kill(service)
            shutil.rmtree(each.folder)
        for name in ("picket.unseal", "unseal.key"):
            safe.with_name(name).unlink()
        host = picket.hosts[0]
        host.folder.mkdir()
        files = ("--config", safe / "picket.toml", "--key", safe.with_name("recovery.key"))
        order = ("--channels", listed, "--to", address, "--silent-hosts-are-off")
        host.start("recover", picket.program, "recover", *files, "close-all", *order)
        recovery = host.programs["recover"]
        first.mine_until("the recovery", lambda: recovery.poll() is not None, 1, 4000)
        expect(recovery.returncode == 0, (host.folder / "recover.log").read_text())
        swept = round(chain.call("getreceivedbyaddress", address) * 10**8)
        expect(swept > due - len(rows) * FEES_SAT // 6, f"{swept} of {due} sat were swept")
        return f"{len(rows)} channels, {swept} sat"
