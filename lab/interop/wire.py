"""The way between the routed address and the peers. It delays packets, and watches the streams."""

import fcntl
import os
import queue
import socket
import struct
import threading
import time
from collections.abc import Iterable

from machines import ROUTED, Machine, expect, run

DELAY_S = 0.025
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
SYN = 2


class Stream:
    """What one direction of a connection has carried. A place not yet seen is None."""

    def __init__(self, first: int) -> None:
        self.first = first
        self.content: list[int | None] = []

    def agrees(self, sequence: int, data: bytes) -> bool:
        start = (sequence - self.first) % 2**32
        end = start + len(data)
        self.content += [None] * (end - len(self.content))
        before, self.content[start:end] = self.content[start:end], data
        return all(old in (None, new) for old, new in zip(before, data, strict=True))


class Wire:
    def __init__(self, zones: Iterable[Machine]) -> None:
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH", b"wire", TUN_WITHOUT_HEADER))
        self.under_way: queue.Queue[tuple[float, bytes]] = queue.Queue()
        self.streams: dict[bytes, Stream] = {}
        # The places in the node's streams that got a second content.
        self.conflicts: list[str] = []
        for work in (self.take, self.deliver):
            threading.Thread(target=work, daemon=True).start()
        ways = [f"iif bridge to {ROUTED}", *(f"iif {zone.name} from {ROUTED}" for zone in zones)]
        commands = "link set wire txqueuelen 10000 up\nroute add default dev wire table 9\n"
        commands += "".join(f"rule add {way} table 9 priority 1\n" for way in ways)
        run("ip", "-batch", "-", stdin=commands)

    def expect_one_content(self) -> None:
        expect(not self.conflicts, f"two contents at {self.conflicts[:3]}")

    def take(self) -> None:
        while packet := os.read(self.device, 2**16):
            self.under_way.put((time.monotonic() + DELAY_S, packet))

    def deliver(self) -> None:
        while True:
            due, packet = self.under_way.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(self.device, packet)
            if packet[12:16] == socket.inet_aton(ROUTED) and packet[9] == socket.IPPROTO_TCP:
                self.watch(packet[16:20], packet[4 * (packet[0] & 15) :])

    def watch(self, peer: bytes, segment: bytes) -> None:
        ends, sequence = peer + segment[:4], int.from_bytes(segment[4:8])
        data = segment[4 * (segment[12] >> 4) :]
        if segment[13] & SYN:
            self.streams[ends] = Stream(sequence + 1)
        elif data and ends in self.streams and not self.streams[ends].agrees(sequence, data):
            self.conflicts.append(f"{sequence} to {socket.inet_ntoa(peer)}")
