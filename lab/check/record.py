"""A run's record: the lab's transcript and the clients' calls."""

import json
import time
import tomllib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from chain import FAUCET, parse
from wire import NODE, Channel, Htlc, Wire

FORMAT = 1

Json = Any


def short_id(number: int) -> str:
    return f"{number >> 40}x{number >> 16 & 0xFFFFFF}x{number & 0xFFFF}"


@dataclass(frozen=True)
class Call:
    what: str
    host: str
    start: float
    end: float
    answer: Json
    asked: Json = None
    error: str | None = None


@dataclass
class Record:
    start: Json
    end: Json
    wire: Wire
    calls: dict[str, list[Call]]

    def __post_init__(self) -> None:
        """Puts the channels in the lab's order, with what the lab and its peers say of each."""
        self.channels: list[Channel] = []
        at_end = self.end["channels"][: len(self.start["channels"])]
        for first, last in zip(self.start["channels"], at_end, strict=True):
            channel = self.wire.channels[first["id"]]
            channel.name, channel.facts = short_id(first["short_id"]), first | last
            self.channels.append(channel)
        self.opened = [c for c in self.wire.channels.values() if c.funder == NODE]
        # Only the node tells their short ids. No two calls ask for the same capacity.
        told = (row for call in self.answered("last channels") for row in call.answer.items())
        names = {sat * 1000: name for name, (*_, sat) in told}
        for channel in self.opened:
            channel.name = names.get(channel.capacity_msat, channel.funding)
            channel.facts = {"closure": None, "steady": False}
        self.set_own_apart()
        self.hosts = sorted({call.host for call in self.calls["epoch"]})
        self.slow_peers = {c.facts["peer"] for c in self.channels if c.facts["slow"]}
        sent = (b for b in self.end["broadcasts"] if FAUCET.hex() not in b["hex"])
        self.transactions = [parse(broadcast) for broadcast in sent]
        confirmed = (tx for tx in self.transactions if tx.height is not None)
        self.spenders = {outpoint: tx for tx in confirmed for outpoint in tx.inputs}
        self.by_node = {tx.txid for tx in self.transactions if tx.host}

    def set_own_apart(self) -> None:
        """The node's own payments and receipts are no forwards, and count as no service."""
        wire = self.wire
        bills = (call.answer for call in self.answered("bill"))
        self.paid = {name: wire.outgoing.pop(name[:16], []) for name in bills}
        drains = (call.answer for call in self.answered("drain bill"))
        self.drained = {name: wire.outgoing.pop(name[:16], []) for name in drains}
        self.received: dict[str, list[Htlc]] = {
            call.answer[0]["hash"]: [] for call in self.answered("invoice")
        }
        last = (wire.incoming.pop(name[:16], None) for name in self.received)
        for htlc in [*wire.repeated, *filter(None, last)]:
            self.received.get(htlc.whole_hash.hex(), []).append(htlc)

    @property
    def entry(self) -> str | None:
        """How peers reach the node, if not at the active's own address."""
        workload = self.start["workload"]
        floating = "segment" if workload.get("floating_address") else None
        entry: str | None = workload.get("hosts", {}).get("entry", floating)
        return entry

    def answered(self, what: str) -> list[Call]:
        return [call for call in self.calls[what] if call.error is None]

    def left(self, at: float, host: str) -> float:
        """By when something that arrived from this address had left it."""
        queued = self.end.get("queued", {}).get(host, [])
        index = bisect_left(queued, at, key=lambda times: times[1])
        after, _, left_by = queued[index] if index < len(queued) else (at, at, at)
        return min(at, float(left_by)) if after < at else at

    def when(self, at: float) -> str:
        return f"{at - self.start['load'][0]:.2f} s"


def follow(folder: Path) -> Iterator[str]:
    """The lines of the wire, as the lab writes them, until the run has ended."""
    with (folder / "wire").open() as file:
        rest = ""
        while True:
            has_ended = (folder / "end.json").exists()
            *lines, rest = (rest + file.read(1 << 22)).split("\n")
            yield from lines
            if not lines:
                if has_ended:
                    return
                time.sleep(0.2)


def read(folder: Path) -> Record:
    wire = Wire(follow(folder))
    start, end = (json.loads((folder / name).read_text()) for name in ("start.json", "end.json"))
    if start["format"] != FORMAT:
        raise SystemExit(f"{folder} has format {start['format']}; this checker reads {FORMAT}")
    start["workload"] = tomllib.loads((folder / "workload.toml").read_text())
    calls = defaultdict(list)
    for line in (folder / "calls").read_text().splitlines():
        call = Call(**json.loads(line))
        calls[call.what].append(call)
    return Record(start, end, wire, calls)
