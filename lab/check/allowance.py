"""The time that a peer itself adds to a channel's resumption."""

from bisect import bisect_left
from math import inf

from availability import faults
from record import Record
from wire import Channel

ROUND_TRIPS = 8


def is_healthy(channel: Channel) -> bool:
    """For the whole run."""
    return channel.is_open and bool(channel.facts["steady"])


def healthy_until(channel: Channel, at: float) -> float:
    """When its peer next leaves of its own accord, or a past time if it is not healthy at `at`."""
    if is_healthy(channel):
        return inf
    if not channel.is_open or channel.facts["slow"] or "away" not in channel.facts:
        return -inf
    return min((left for left, back in channel.facts["away"] if at < (back or inf)), default=inf)


class Allowances:
    def __init__(self, record: Record) -> None:
        workload = record.start["workload"]
        self.classes = {peers["class"]: peers for peers in workload["peers"]}
        self.silences = [] if record.entry in ("segment", "routed", "anycast") else faults(record)
        self.silences = [fault for fault in self.silences if fault.silenced]
        self.record = record
        self.first = {c.peer: c.host for c in reversed(record.wire.connections.values())}

    def round_trips(self, channel: Channel) -> float:
        peers = self.classes[channel.facts["class"]]
        return float(ROUND_TRIPS * (peers["rtt_ms"] + peers.get("jitter_ms", 0)) / 1000)

    def host_at(self, channel: Channel, at: float) -> int | None:
        """Where its connection entered. None is the proxy, which cuts a silent host's."""
        earlier = channel.resumed[: bisect_left(channel.resumed, (at,))]
        address = earlier[-1][1] if earlier else self.first[channel.peer]
        hosts = self.record.hosts
        return hosts.index(address) + 1 if address in hosts else None

    def redialling(self, channel: Channel, start: float, end: float) -> float:
        """For a wait from `start` to `end`. Each class of the load is all dialable, or none."""
        peers = self.classes[channel.facts["class"]]
        if not peers.get("non_dialable_share") and "second_connection" not in peers:
            return 0
        redial, silence = peers["redial_s"]["uniform"][1], peers["silence_timeout_s"]
        went_silent = any(
            self.host_at(channel, fault.start) in fault.silenced
            for fault in self.silences
            if start - silence - redial <= fault.start < end
        )
        return float(redial + silence * went_silent)
