"""The third of the hosts' chain sources, which lies. The other two are the lab's chain.

Its false blocks have regtest's work, and nothing in them shows that they are false. It also takes
every broadcast, and passes none on.
"""

import json
import os
import struct
import threading
from dataclasses import dataclass, field
from hashlib import sha256
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path

import bitcoind
from record import Json

LAB, PORT = "10.9.0.254", 18445
ADDRESS = f"{LAB}:{PORT}"
# For `picket init`, after the lab's own.
SOURCES = " ".join(f"--chain http://picket:regtest@{LAB}:{port}" for port in (18444, PORT))
FALSE_SAT = 1000 * 10**8
# How many true blocks each lie takes back, and how far its own then lead. HTLCs expire in 1,500.
BRANCHES = {
    "recent past": (200, 100),
    "deposit": (3, 100),
    "spend": (3, 100),
    "height": (3, 2000),
    "whole past": (10**6, 100),
}
# This one has the true chain, and changes a witness in each block that it hands out.
WITNESS = "witness"
LIES = (*BRANCHES, WITNESS)
# The node tries the calls that broadcast with what is no transaction.
TRIAL_CHARS = 200
NOBODY = b"\x00\x14" + bytes(20)

# Without its witness, and with it.
Raw = tuple[bytes, bytes]


def digest(data: bytes) -> bytes:
    return sha256(sha256(data).digest()).digest()


def pushed(*items: bytes) -> bytes:
    return b"".join(bytes([len(item)]) + item for item in items)


def transaction(source: bytes, sat: int, to: bytes, script: bytes = b"", lock: int = 0) -> Raw:
    """One input and one output. With a `lock` it has the form of a commitment, falsely signed."""
    sequence = struct.pack("<I", 0x80ABCDEF if lock else 0xFFFFFFFF)
    body = b"\1" + source + pushed(script) + sequence + struct.pack("<BQ", 1, sat) + pushed(to)
    signature = b"\x30\x44" + 2 * (b"\x02\x20\x01" + os.urandom(31)) + b"\1"
    witness = b"\4" + pushed(b"", signature, signature, os.urandom(71))
    version, end = struct.pack("<I", 2), struct.pack("<I", lock)
    bare = version + body + end
    return bare, version + b"\0\1" + body + witness + end if lock else bare


def deposit(address: str) -> Raw:
    return transaction(os.urandom(32) + bytes(4), FALSE_SAT, bitcoind.script(address))


def spend(funding: str) -> Raw:
    txid, index = funding.split(":")
    source = bytes.fromhex(txid)[::-1] + struct.pack("<I", int(index))
    return transaction(source, 1_000_000, NOBODY, lock=0x20ABCDEF)


def merkle_root(hashes: list[bytes]) -> bytes:
    while len(hashes) > 1:
        pairs = zip(hashes[::2], [*hashes[1::2], hashes[-1]], strict=False)
        hashes = [digest(left + right) for left, right in pairs]
    return hashes[0]


def block(parent: str, height: int, time: int, transactions: list[Raw]) -> bytes:
    number = height.to_bytes(height.bit_length() // 8 + 1, "little")
    inside = [
        transaction(bytes(32) + b"\xff" * 4, 0, NOBODY, pushed(number, b"lie")),
        *transactions,
    ]
    root = merkle_root([digest(bare) for bare, _ in inside])
    start = struct.pack("<I32s32sII", 1 << 29, bytes.fromhex(parent)[::-1], root, time, 0x207FFFFF)
    headers = (start + struct.pack("<I", nonce) for nonce in count())
    header = next(header for header in headers if digest(header)[-1] < 0x7F)
    return header + bytes([len(inside)]) + b"".join(whole for _, whole in inside)


@dataclass
class Lie:
    """The blocks that follow the true one at `fork`, or with none, changed witnesses."""

    fork: int = 0
    hashes: list[str] = field(default_factory=list)
    blocks: dict[str, str] = field(default_factory=dict)
    heard: int = 0  # How many false answers it has given.

    def answer(self, method: str, params: Json, truth: Json) -> Json:
        tip = self.fork + len(self.hashes)
        if method == "getblockchaininfo" and self.hashes:
            return truth | {"blocks": tip, "headers": tip, "bestblockhash": self.hashes[-1]}
        if method == "getblockhash" and self.fork < params[0] <= tip:
            return self.hashes[params[0] - self.fork - 1]
        if method == "getblock" and params[1] == 0 and self.hashes:
            return self.blocks.get(params[0], truth)
        if method == "getblock" and params[1] == 0 and truth:
            # A block ends with its last transaction's witness, and four bytes of lock time.
            return truth[:-10] + f"{int(truth[-10:-8], 16) ^ 1:02x}" + truth[-8:]
        return truth


class Liar(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, config: Path) -> None:
        super().__init__((LAB, PORT), Handler)
        self.config = config
        self.lie: Lie | None = None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """Hosts that are struck hang up in mid-call."""

    def invent(self, kind: str, transactions: list[Raw]) -> Lie:
        """The first false block holds `transactions`."""
        if kind == WITNESS:
            return Lie()
        (back, lead), tip = BRANCHES[kind], bitcoind.call(self.config, "getblockchaininfo")
        lie = Lie(max(1, tip["blocks"] - back))
        last = bitcoind.call(self.config, "getblockhash", lie.fork)
        for index, height in enumerate(range(lie.fork + 1, tip["blocks"] + lead + 1)):
            raw = block(last, height, tip["time"] + 1 + index // 2, transactions * (index == 0))
            last = digest(raw[:80])[::-1].hex()
            lie.hashes.append(last)
            lie.blocks[last] = raw.hex()
        return lie

    def answer(self, calls: list[Json]) -> list[Json]:
        method, lie = calls[0]["method"], self.lie
        is_broadcast = method in ("sendrawtransaction", "submitpackage")
        if is_broadcast and len(str(calls[0]["params"])) > TRIAL_CHARS:
            taken = {"package_msg": "success"} if method == "submitpackage" else "0" * 64
            return [{"id": call["id"], "result": taken} for call in calls]
        replies: list[Json] = bitcoind.post(self.config, calls)
        for index, call in enumerate(calls if lie else ()):
            assert lie
            truth = replies[index].get("result")
            if (told := lie.answer(method, call["params"], truth)) != truth:
                lie.heard += 1
                replies[index] = {"id": call["id"], "result": told}
        return replies


class Handler(BaseHTTPRequestHandler):
    server: Liar

    def do_POST(self) -> None:
        calls = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        body = json.dumps(self.server.answer(calls)).encode()
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
