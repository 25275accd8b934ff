"""An operator and a load balancer, who call every host and write down what they hear.

They run until standard input closes, and then read the books a last time.
"""

import csv
import http.client
import io
import itertools
import json
import os
import random
import socket
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import bitcoind
import past
import starving
import upgrade
from api import FIRST_SETTING, SETTING
from members import Changer
from own import AMOUNT_SAT
from record import Json, short_id
from wallet import PAYEE

HOSTS = (1, 2, 3)
HEALTH_PORT = 9736
FEE_WRITERS = 4
PARTNERS = 10
TRADERS = 4
DRAINED = 30
# What forwards may take from a channel while it is being drained.
DRAIN_MARGIN_SAT = 20_000
CLOSE_EVERY_S = 40
WALLET_EVERY_S = 15
# An HTLC expires in 1,500 blocks. A run of twice this long closes nothing in its last stretch,
# and so sees every payment end.
EXPIRY_S = 800
ALL_TIME = ("--since", "2000-01-01", "--until", "2100-01-01")

Rows = list[dict[str, str]]
# The mean pause between its runs, and the work.
Chore = tuple[float, Callable[[], object]]


class Client:
    def __init__(self, folder: Path, picket: str, changes_members: bool) -> None:
        self.folder, self.picket, self.changes_members = folder, picket, changes_members
        self.log = (folder / "calls").open("x", buffering=1)
        self.writing = threading.Lock()
        self.stopped = threading.Event()
        self.config = Path(os.environ["PICKET_CONFIG"])
        config = tomllib.loads(self.config.read_text())
        self.addresses = dict(zip(HOSTS, config["cluster"]["hosts"], strict=True))
        start = json.loads((folder / "start.json").read_text())
        self.load_start, self.load_end = start["load"]
        is_long = self.load_end - self.load_start > 2 * EXPIRY_S
        self.last_close = self.load_end - (EXPIRY_S if is_long else 10)
        routers = [short_id(c["short_id"]) for c in start["channels"] if c["class"] == "router"]
        self.priced, self.spare = routers[:FEE_WRITERS], routers[FEE_WRITERS:-PARTNERS]
        # These stay open, so their peers stay connected and can be offered more channels.
        self.partners = routers[-PARTNERS:]
        # The node's own payments use these. Each is its peer's only channel, and stays open.
        counts = Counter(c["peer"] for c in start["channels"])
        only = {short_id(c["short_id"]) for c in start["channels"] if counts[c["peer"]] == 1}
        self.traders = [channel for channel in self.spare if channel in only][:TRADERS]
        self.spare = [channel for channel in self.spare if channel not in self.traders]
        hubs = {c["peer"]: c for c in start["channels"] if c["class"] == "exchange"}.values()
        self.to_drain = [short_id(c["short_id"]) for c in hubs if counts[c["peer"]] > 1][:DRAINED]
        self.fundings = {short_id(c["short_id"]): c["funding"] for c in start["channels"]}
        self.numbers = {short_id(c["short_id"]): i for i, c in enumerate(start["channels"])}
        age = tomllib.loads((folder / "workload.toml").read_text()).get("age")
        self.past = past.periods(age["attempts"], self.load_start) if age else []
        self.choosing = threading.Lock()
        self.amounts = itertools.count(100_001)

    def note(self, what: str, host: int, start: float, **rest: object) -> None:
        entry = {"what": what, "host": self.addresses[host], "start": start, "end": time.time()}
        with self.writing:
            print(json.dumps(entry | rest), file=self.log)

    def command(self, *words: str) -> tuple[str, str | None]:
        """What `picket` printed, and its error."""
        command = [self.picket, *words]
        try:
            done = subprocess.run(command, check=False, capture_output=True, text=True, timeout=60)
        except subprocess.TimeoutExpired:
            return "", "no answer in 60 s"
        return done.stdout, (done.stderr.strip() or "failed") if done.returncode else None

    def rows(self, *words: str) -> Rows:
        return parse(self.command(*words, "--csv")[0])

    def call(
        self,
        what: str,
        *words: str,
        keep: Callable[[Rows], Any] = list,
        asked: object = None,
        host: int | None = None,
    ) -> Json:
        """The answer, or None after an error."""
        host, start = host or random.choice(HOSTS), time.time()
        output, error = self.command(*words, "--csv", "--host", str(host))
        answer = None if error else keep(parse(output))
        self.note(what, host, start, asked=asked, answer=answer, error=error)
        return answer

    def fetch(self, what: str, host: int, path: str, read: Callable[[int, str], object]) -> None:
        start = time.time()
        connection = http.client.HTTPConnection(self.addresses[host], HEALTH_PORT, timeout=0.5)
        try:
            connection.request("GET", path)
            reply = connection.getresponse()
            self.note(what, host, start, answer=read(reply.status, reply.read().decode()))
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()

    def watch(self, host: int) -> None:
        self.fetch("epoch", host, "/metrics", lambda _, text: gauges(text, "epoch", "active"))
        self.fetch("health", host, "/health/active", lambda status, _: status == 200)

    def meter(self) -> None:
        meter, start = starving.Meter(self.folder), time.time()
        while not self.stopped.wait(starving.SAMPLE_S):
            self.note("waited", HOSTS[0], start, answer=meter.longest_wait())
            start = time.time()

    def lower_fee(self, channel: str, steps: "itertools.count[int]") -> None:
        """Fees only fall, so a payer that missed a change still pays enough."""
        base = 1000 - next(steps)
        if base >= 0:
            self.call("set fee", "fees", channel, "--base-msat", str(base), asked=[channel, base])
        self.call("fees", "fees", keep=self.own_fees)

    def own_fees(self, rows: Rows) -> dict[str, int]:
        return {r["channel"]: int(r["base_msat"]) for r in rows if r["channel"] in self.priced}

    def lower_setting(self, steps: "itertools.count[int]") -> None:
        def own(rows: Rows) -> dict[str, int]:
            return {row["key"]: int(row["value"]) for row in rows if row["key"] == SETTING}

        value = FIRST_SETTING - next(steps)
        self.call("set setting", "settings", "set", f"{SETTING}={value}", asked=[SETTING, value])
        self.call("settings", "settings", keep=own)

    def close(self, what: str, *flags: str) -> None:
        """Prefers a channel with payments on it."""
        busy = {row["channel"] for row in self.rows("channels") if row["htlcs"] != "0"}
        with self.choosing:
            if not self.spare or time.time() >= self.last_close:
                return
            channel = random.choice([c for c in self.spare if c in busy] or self.spare)
            self.spare.remove(channel)
        self.call(what, "close", channel, *flags, asked=channel)

    def open(self, peers: list[str]) -> None:
        sat = next(self.amounts)
        self.call("opening", "open", random.choice(peers), str(sat), asked=sat)

    def withdraw(self) -> None:
        sat = next(self.amounts)
        self.call("withdrawal", "wallet", "send", PAYEE, str(sat), asked=sat)

    def overdraw(self) -> None:
        for row in self.rows("wallet"):
            if reserve := int(row.get("reserve_sat") or 0):
                sat = int(row["confirmed_sat"]) + int(row["unconfirmed_sat"]) - reserve // 10
                self.call("overdraft", "wallet", "send", PAYEE, str(sat), asked=sat)

    def ask_peer(self, verb: str, channel: str, what: object) -> list[str]:
        with socket.socket(socket.AF_UNIX) as lab:
            lab.connect(str(self.folder / "peers"))
            lab.sendall(f"{verb} {self.numbers[channel]} {what}\n".encode())
            return lab.makefile().readline().split()

    def receive(self, channel: str) -> bool:
        """The peer pays a new invoice, and sometimes twice at once, or again afterwards."""
        if not (made := self.call("invoice", "invoice", str(AMOUNT_SAT), "--expiry", "30d")):
            return False
        name, invoice = made[0]["hash"], made[0]["invoice"]
        for _ in range(random.choice([1, 1, 2])):
            self.ask_peer("pay", channel, invoice)
        while time.time() < self.load_end - 10:
            time.sleep(0.3)
            state = self.call("invoice state", "invoices", name, asked=name)
            is_paid = bool(state) and state[0]["state"] == "paid"
            if random.random() < 0.2 and time.time() < self.load_end - 5:
                self.ask_peer("pay", channel, invoice)
            if is_paid:
                return True
        return False

    def pay(self, channel: str, is_payable: bool) -> None:
        """Two callers pay one invoice at about the same time, and repeat that until it is paid."""
        start = time.time()
        verb, what = ("invoice", "pay") if is_payable else ("unpayable", "pay in vain")
        name, invoice = self.ask_peer(verb, channel, AMOUNT_SAT * 1000)
        self.note("bill", HOSTS[0], start, answer=name)
        words = "pay", invoice, "--timeout-s", "20"
        while time.time() < self.load_end - 10:
            again = partial(self.call, "pay again", *words, asked=name)
            rival = threading.Timer(random.uniform(0, 0.4), again)
            rival.start()
            self.call(what, *words, asked=name)
            state = self.call("payment state", "payments", name, asked=name)
            rival.join()
            if not is_payable or (state and state[0]["status"] == "succeeded"):
                return
            what = "pay again"

    def drain(self, row: dict[str, str]) -> None:
        """Pays out a channel down to its reserve. Payers go on naming it, so siblings stand in."""
        start, sat = time.time(), int(row["local_sat"]) - int(row["capacity_sat"]) // 100
        name, invoice = self.ask_peer("invoice", row["channel"], (sat - DRAIN_MARGIN_SAT) * 1000)
        self.note("drain bill", HOSTS[0], start, answer=name)
        self.call("drain", "pay", invoice, "--from", row["channel"], "--timeout-s", "20")

    def trade(self, channel: str) -> None:
        """Pays back what it received, so that the lab's own ledger stays right."""
        if self.receive(channel):
            if random.random() < 0.25:
                self.while_loaded(partial(self.pay, channel, False))
            self.while_loaded(partial(self.pay, channel, True))

    def reorganise(self) -> None:
        """Takes back the next block that has a transaction, once the node has had time to see it.

        Two blocks at most, because a third can move a confirmed funding and so stop its channel.
        """
        while not bitcoind.tip_has_transaction(self.config):
            if self.stopped.wait(0.2) or time.time() > self.load_end - 10:
                return
        time.sleep(random.uniform(0.1, 0.4))
        start = time.time()
        self.note(
            "reorganisation", HOSTS[0], start, answer=bitcoind.call(self.config, "reorganize", 2)
        )

    def deposit(self) -> None:
        """The node needs its reserve for fees, 0.78 BTC, and more to open and withdraw."""
        bitcoind.pay(self.config, self.rows("wallet", "address")[0]["address"], 40, 5_000_000)

    def wait_for(self, *words: str, shows: Callable[[str], bool] = lambda _: True) -> None:
        deadline = time.monotonic() + upgrade.STEP_S
        while time.monotonic() < deadline:
            output, error = self.command(*words)
            if error is None and shows(output):
                return
            time.sleep(0.2)
        raise TimeoutError(f"`picket {' '.join(words)}` was not content in {upgrade.STEP_S} s")

    def upgrade_host(self, host: int, program: Path) -> None:
        """The runbook's steps, which also lead back."""
        start, error = time.time(), None

        def is_standby(status: str) -> bool:
            row = parse(status)[host - 1]
            return (row["role"], row["quorum"]) == ("standby", "true")

        try:
            upgrade.install(self.folder, host, program)
            upgrade.restart(self.folder, host, "store")
            self.wait_for("store", "status")
            upgrade.restart(self.folder, host, "node")
            self.wait_for("status", "--csv", shows=is_standby)
        except TimeoutError as late:
            error = str(late)
        self.note("upgrade", host, start, asked=host, answer=self.rows("status"), error=error)

    def hand_over(self, host: int) -> None:
        start = time.time()
        _, error = self.command("handover", "--to", str(host))
        self.note("handover", host, start, asked=host, answer=None, error=error)
        time.sleep(5)

    def roll(self) -> None:
        """Upgrades the active last, and raises the level.

        Midway an old host follows a new one, which then goes back to the old release.
        """
        old, new = upgrade.predecessor(self.folder), Path(self.picket)
        time.sleep(5)
        roles = dict(zip(HOSTS, self.rows("status")[: len(HOSTS)], strict=True))
        first, second, last = sorted(HOSTS, key=lambda host: roles[host]["role"] == "active")
        self.upgrade_host(first, new)
        self.hand_over(first)
        self.hand_over(last)
        if old != new.resolve():
            self.upgrade_host(first, old)
            self.hand_over(first)
            self.hand_over(last)
            self.upgrade_host(first, new)
        self.upgrade_host(second, new)
        self.upgrade_host(last, new)
        self.call("finish", "upgrade", "finish")
        rows = [row for row in self.rows("channels") if row["channel"] in self.to_drain]
        with ThreadPoolExecutor(DRAINED) as pool:
            drains = pool.map(self.drain, rows)
            if self.changes_members:
                self.note("changing", HOSTS[0], time.time(), answer=None)
                Changer(self.folder, self.picket, self.note).run(self.load_start, self.load_end)
            list(drains)

    def read_forwards(self, what: str, *span: str) -> Json:
        columns = ("time", "from", "to", "amount_msat", "fee_msat")
        return self.call(
            what, "forwards", *span, keep=lambda rows: [[r[c] for c in columns] for r in rows]
        )

    def read_past(self) -> None:
        span = random.choice(self.past)
        self.call("past", "forwards", *span, keep=past.digest, asked=span[1])

    def read_doubt(self) -> Json:
        return self.call("in doubt", "channels", keep=count_in_doubt)

    def read_books(self) -> bool:
        columns = ("local_sat", "htlcs", "capacity_sat")
        span = past.period(self.load_start - 60, time.time() + 86_400) if self.past else ALL_TIME
        answers = [
            self.read_doubt(),
            self.call("history", "history"),
            self.call("fees", "fees", keep=self.own_fees),
            self.call(
                "last channels",
                "channels",
                keep=lambda rows: {r["channel"]: [int(r[c]) for c in columns] for r in rows},
            ),
            self.call("last balance", "balance"),
            self.call("last export", "export", "--summary"),
            *(
                self.call(f"last {what}", what, "--last", "1000000", host=host)
                for what in ("payments", "invoices")
                for host in HOSTS
            ),
            self.read_forwards("last forwards", *span),
        ]
        return None not in answers

    def repeat(self, pause_s: float, act: Callable[[], object]) -> None:
        while not self.stopped.wait(pause_s * random.uniform(0.5, 1.5)):
            act()

    def while_loaded(self, act: Callable[[], object]) -> None:
        """Leaves what `act` starts on the chain time to confirm before the books are read."""
        if time.time() < self.load_end - 10:
            act()

    def run(self, more: list[Chore]) -> None:
        fee_pause_s = max(1.5, (self.load_end - time.time()) / 900)
        close_pause_s = min(CLOSE_EVERY_S, (self.load_end - time.time()) / 3)
        peers = [row["peer"] for row in self.rows("channels") if row["channel"] in self.partners]
        chores: list[Chore] = [
            *more,
            *((0.05, partial(self.watch, host)) for host in HOSTS),
            *((fee_pause_s, partial(self.lower_fee, c, itertools.count(1))) for c in self.priced),
            (3 * fee_pause_s, partial(self.lower_setting, itertools.count(1))),
            (2, partial(self.call, "address", "wallet", "address")),
            (3, partial(self.read_forwards, "forwards", "--since", "2s")),
            (3, partial(self.call, "balance", "balance")),
            (3, self.read_doubt),
            *(
                (0.5, partial(self.while_loaded, partial(self.trade, channel)))
                for channel in self.traders
            ),
            (20, partial(self.call, "history", "history")),
            (close_pause_s, partial(self.close, "close", "--force")),
            (close_pause_s, partial(self.close, "agreed close")),
            (WALLET_EVERY_S, partial(self.while_loaded, partial(self.open, peers))),
            (WALLET_EVERY_S, partial(self.while_loaded, self.withdraw)),
            (WALLET_EVERY_S, partial(self.while_loaded, self.overdraw)),
            (WALLET_EVERY_S, partial(self.while_loaded, self.reorganise)),
        ]
        chores += [(2, self.read_past)] * bool(self.past)
        threads = [threading.Thread(target=self.repeat, args=chore) for chore in chores]
        threads.append(threading.Thread(target=self.meter))
        if upgrade.installed(self.folder, HOSTS[0]).exists():
            threads.append(threading.Thread(target=self.roll))
        self.deposit()
        for thread in threads:
            thread.start()
        sys.stdin.read()
        self.stopped.set()
        tip = bitcoind.call(self.config, "getblockchaininfo")["blocks"]
        self.note("last height", HOSTS[0], time.time(), answer=tip)
        for thread in threads:
            thread.join()
        # An answer may be a second old.
        time.sleep(1)
        any(self.read_books() for _ in range(3))


def parse(table: str) -> Rows:
    return list(csv.DictReader(io.StringIO(table)))


def count_in_doubt(channels: Rows) -> int:
    return sum(row["state"] == "in-doubt" for row in channels)


def gauges(metrics: str, *names: str) -> dict[str, int]:
    values = dict(line.rsplit(" ", 1) for line in metrics.splitlines() if " " in line)
    return {name: int(float(values.get(f"picket_{name}", 0))) for name in names}
