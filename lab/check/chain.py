"""Reads the transactions that were handed to the chain."""

import io
from dataclasses import dataclass
from typing import Any

# How the input of a payment from the simulated chain's faucet begins.
FAUCET = b"simulated faucet"


@dataclass(frozen=True)
class Transaction:
    txid: str
    at: float
    host: str | None  # None if a peer sent it.
    height: int | None  # None unless it confirmed.
    inputs: list[str]
    outputs: list[tuple[int, bytes]]
    witnesses: list[list[bytes]]
    obscured_number: int | None  # BOLT 3's commitment number, if it is a commitment.

    @property
    def outpoints(self) -> dict[str, tuple[int, bytes]]:
        return {f"{self.txid}:{index}": output for index, output in enumerate(self.outputs)}

    def witness_for(self, outpoint: str) -> list[bytes]:
        return self.witnesses[self.inputs.index(outpoint)]


def parse(broadcast: dict[str, Any]) -> Transaction:
    raw = bytes.fromhex(broadcast["hex"])
    stream = io.BytesIO(raw[6:] if raw[4] == 0 else raw[4:])

    def number(size: int) -> int:
        return int.from_bytes(stream.read(size), "little")

    def count() -> int:
        first = number(1)
        return first if first < 0xFD else number(2 << (first - 0xFD))

    inputs, sequence = [], 0
    for _ in range(count()):
        inputs.append(f"{stream.read(32)[::-1].hex()}:{number(4)}")
        stream.read(count())
        sequence = number(4)
    outputs = [(number(8), stream.read(count())) for _ in range(count())]
    witnesses = [[stream.read(count()) for _ in range(count())] for _ in inputs]
    obscured = (sequence & 0xFFFFFF) << 24 | int.from_bytes(raw[-4:-1], "little")
    is_commitment = sequence >> 24 == 0x80 and raw[-1] == 0x20
    sent = broadcast["txid"], broadcast["at"], broadcast["host"], broadcast["confirmed_height"]
    return Transaction(*sent, inputs, outputs, witnesses, obscured if is_commitment else None)
