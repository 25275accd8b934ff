"""Checks that only the holder of the newest epoch speaks."""

from collections import defaultdict
from itertools import chain, repeat
from math import inf

from availability import Clock, faults
from finding import Result
from record import Record
from service import LIMIT_S

# A packet that was on the wire at the takeover still arrives.
WIRE_S = 0.05
# A handover has committed when its command ends, so it explains no takeover after the next polls.
HANDOVER_S = 1


def holders(record: Record) -> dict[int, set[str]]:
    """The hosts that claimed each epoch, or that the history names for it."""
    hosts = defaultdict(set)
    for call in record.calls["epoch"]:
        if call.answer["active"]:
            hosts[call.answer["epoch"]].add(call.host)
    for call in record.answered("history"):
        # The lab holds an aged cluster's first epoch.
        for row in (row for row in call.answer if row["host"] != "lab"):
            hosts[int(row["epoch"])].add(record.hosts[int(row["host"].removeprefix("host-")) - 1])
    return hosts


def first_known(record: Record) -> dict[int, float]:
    """When any host first showed each epoch."""
    latest_first = sorted(record.calls["epoch"], key=lambda call: -call.end)
    return {call.answer["epoch"]: call.end for call in latest_first}


def terms(record: Record) -> dict[str, list[tuple[float, float]]]:
    """For each host, spans that certainly contain its epochs.

    An epoch had not begun while an earlier one was active, and was over once any host knew of a
    later one.
    """
    last_active: dict[int, float] = {}
    for call in record.calls["epoch"]:
        epoch = call.answer["epoch"]
        if call.answer["active"]:
            last_active[epoch] = max(call.start, last_active.get(epoch, -inf))
    known, spans = first_known(record), defaultdict(list)
    for epoch, hosts in holders(record).items():
        start = max((at for other, at in last_active.items() if other < epoch), default=-inf)
        end = min((at for other, at in known.items() if other > epoch), default=inf)
        for host in hosts:
            spans[host].append((start, end))
    return spans


def one_holder(record: Record) -> Result:
    result = Result()
    for epoch, hosts in holders(record).items():
        result.expect(len(hosts) == 1, f"epoch {epoch} was held by {sorted(hosts)}")
    return result


def moves_only_with_cause(record: Record) -> Result:
    """Each takeover comes during a fault that can explain it, or within ten seconds of one.

    It is noted as false unless that fault is a handover, or one struck the last holder's host
    within ten seconds of due service.
    """
    causes = [fault for fault in faults(record) if fault.may_move_the_node]
    known = sorted((epoch, at) for epoch, at in first_known(record).items() if epoch > 0)
    held, clock, result = holders(record), Clock(record), Result()
    for epoch, at in known[1:]:
        near = [
            fault
            for fault in causes
            if fault.start
            <= at
            <= fault.end + (HANDOVER_S if fault.action == "handover" else LIMIT_S)
        ]
        said = f"epoch {epoch} began at {record.when(at)}"
        result.expect(bool(near), said, (at, at))
        last = {record.hosts.index(host) + 1 for host in held[epoch - 1]}
        struck = (f for f in causes if f.start <= at and clock.between(f.end, at) <= LIMIT_S)
        is_handover = any(fault.action == "handover" for fault in near)
        if not is_handover and not any(last & (f.instances | f.members) for f in struck):
            result.notes.append(f"{said}, with no fault of its last holder, {last}")
    result.figure = f"{len(result.notes)} with no fault on the holder's host"
    return result


def superseded_is_silent(record: Record) -> Result:
    """All that a connection or a broadcast brought from the node falls within one term.

    A read is dated by its last packet, so a late one proves nothing. That is any of a slow reader,
    and any behind a floating address, a relay or a proxy, where that packet may be a successor's or
    the proxy's own. The captured packets date those, and name the host that made each. The capture
    must have the beginning of every such connection, for which no resumed socket can stand in.
    """
    spans, result, slow = terms(record), Result(), record.slow_peers
    heard, hidden, senders = [], [], record.end.get("senders", [])
    for c in record.wire.connections.values():
        if record.entry is not None and (record.entry != "segment" or c.host not in record.hosts):
            hidden += [c.first] if c.first < record.end["drained"] else []
        elif c.peer not in slow:
            heard.append((c.host, c.first, c.last))
    greetings = chain(sorted(record.end.get("greetings", [])), repeat(inf))
    for first, greeting in zip(sorted(hidden), greetings, strict=False):
        said = f"the capture lacks a connection that began by {record.when(first)}"
        result.expect(greeting <= first + WIRE_S, said)
    heard += [(tx.host, tx.at, tx.at) for tx in record.transactions if tx.host]
    for host, first, last in [*heard, *senders]:
        result.expect(
            any(start <= first and last <= end + WIRE_S for start, end in spans[host]),
            f"{host} spoke from {record.when(first)} to {record.when(last)}, outside its epochs",
        )
    return result


def health_is_true(record: Record) -> Result:
    spans, result = terms(record), Result()
    for call in record.calls["health"]:
        if call.answer:
            result.expect(
                any(start <= call.end and call.start <= end for start, end in spans[call.host]),
                f"{call.host} said that it was active at {record.when(call.start)}",
            )
    return result
