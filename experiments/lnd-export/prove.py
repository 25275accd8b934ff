"""The offline proofs, from the export and BOLT 3 alone. None of LND's code is used."""

import copy
import hashlib
import json
import struct
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import Any

from coincurve import PublicKey

raw = bytes.fromhex


def sha(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def push(data: bytes) -> bytes:
    return bytes([len(data)]) + data


def number(value: int) -> bytes:
    return bytes([0x50 + value]) if value <= 16 else push(value.to_bytes(value.bit_length() // 8 + 1, "little"))


def public(secret: bytes) -> bytes:
    return PublicKey.from_secret(secret).format()


def tweak(base: str, point: bytes) -> bytes:
    return PublicKey(raw(base)).add(sha(point + raw(base))).format()


def descend(secret: bytes, index: int) -> bytes:
    for bit in reversed(range(48)):
        if index >> bit & 1:
            secret = sha((int.from_bytes(secret, "little") ^ 1 << bit).to_bytes(32, "little"))
    return secret


def peer_secret(c: Any, height: int) -> bytes:
    runs = [1 << bit for bit in reversed(range(48)) if c["remote_number"] >> bit & 1]
    end = 0
    for run, root in zip(runs, c["roots"], strict=True):
        end += run
        if height < end:
            return descend(raw(root), end - 1 - height)
    raise ValueError("not revoked")


def funding_script(c: Any) -> bytes:
    return b"\x52" + b"".join(sorted(push(raw(c[side]["funding"])) for side in ("local", "remote"))) + b"\x52\xae"


def commitment(c: Any, side: str, height: int, point: bytes, sats: list[int], htlcs: Any) -> tuple[bytes, bytes]:
    """Its hash, and the digest that its signers sign. `sats` is our balance, then the peer's."""
    order = 1 if side == "local" else -1
    (owner, other), (own, others) = [c["local"], c["remote"]][::order], sats[::order]
    base = raw(other["revocation"])
    halves = [PublicKey(base).multiply(sha(base + point)), PublicKey(point).multiply(sha(point + base))]
    revocation = PublicKey.combine_keys(halves).format()
    outputs = []
    for htlc, amount in htlcs:
        script = raw("76a9") + push(hashlib.new("ripemd160", sha(revocation)).digest()) + raw("8763ac67")
        script += push(tweak(other["htlc"], point)) + raw("7c82012087")
        both = raw("527c") + push(tweak(owner["htlc"], point)) + raw("52ae")
        preimage = b"\xa9" + push(raw(htlc["hash160"])) + b"\x88"
        if htlc["incoming"] == (side == "remote"):
            script += raw("6475") + both + b"\x67" + preimage
        else:
            script += b"\x63" + preimage + both + raw("6775") + number(htlc["expiry"]) + raw("b175")
        outputs.append((amount, script + raw("ac6851b27568")))
    delayed = b"\x63" + push(revocation) + b"\x67" + number(owner["delay"]) + raw("b275")
    delayed += push(tweak(owner["delayed"], point)) + raw("68ac")
    for party, amount, script in (owner, own, delayed), (other, others, push(raw(other["payment"])) + raw("ad51b2")):
        if amount >= owner["dust_limit"]:
            outputs.append((amount, script))
        if amount >= owner["dust_limit"] or htlcs:
            outputs.append((330, push(raw(party["funding"])) + raw("ac736460b268")))
    ordered = sorted((amount, b"\0\x20" + sha(script)) for amount, script in outputs)
    paid = b"".join(struct.pack("<q", amount) + push(script) for amount, script in ordered)
    keys = [raw(c[it]["payment"]) for it in ("local", "remote")][:: 1 if c["is_funder"] else -1]
    obscured = height ^ int.from_bytes(sha(b"".join(keys))[26:], "big")
    sequence, lock = struct.pack("<I", 0x80 << 24 | obscured >> 24), struct.pack("<I", 0x20 << 24 | obscured & 0xFFFFFF)
    txid, index = c["funding"].split(":")
    version, spent = struct.pack("<I", 2), raw(txid)[::-1] + struct.pack("<I", int(index))
    whole = version + b"\1" + spent + b"\0" + sequence + bytes([len(outputs)]) + paid + lock
    signed = version + sha(sha(spent)) + sha(sha(sequence)) + spent + push(funding_script(c))
    signed += struct.pack("<q", c["capacity"]) + sequence + sha(sha(paid)) + lock + struct.pack("<I", 1)
    return sha(sha(whole)), sha(sha(signed))


def balances(c: Any, side: str, offered: int = 0) -> list[int]:
    sats = [c["balance"] // 1000 - offered, (c["capacity"] * 1000 - c["balance"]) // 1000]
    sats[not c["is_funder"]] -= 660 + c[f"{side}_feerate"] * (1124 + 172 * bool(offered)) // 1000
    return sats


def is_signed(key: bytes, compact: bytes, text: bytes) -> bool:
    halves = (int.from_bytes(half, "big") for half in (compact[:32], compact[32:]))
    der = b"".join(b"\2" + push(half.to_bytes(half.bit_length() // 8 + 1, "big")) for half in halves)
    return PublicKey(key).verify(b"\x30" + push(der), sha(text))


@cache
def btc(*words: object) -> str:
    command = ["bitcoin-cli", "-regtest", "-rpcuser=u", "-rpcpassword=p", *map(str, words)]
    return subprocess.check_output(command, text=True).strip()


def prove(c: Any, node: bytes) -> None:
    evidence, ours, theirs = c["evidence"], c["local_number"], c["remote_number"]
    assert all(public(raw(secret)).hex() == c["local"][name] for name, secret in c["secrets"].items()), 1

    txid, index = c["funding"].split(":")
    block = json.loads(btc("getblock", btc("getblockhash", c["scid"] >> 40)))
    assert (block["tx"][c["scid"] >> 16 & 0xFFFFFF], c["scid"] & 0xFFFF) == (txid, int(index)), 2
    coin = json.loads(btc("gettxout", txid, index))
    assert round(coin["value"] * 1e8) == c["capacity"], 2
    assert coin["scriptPubKey"]["hex"] == "0020" + sha(funding_script(c)).hex(), 2

    point = public(descend(raw(c["commitment_seed"]), 2**48 - 1 - ours))
    built, digest = commitment(c, "local", ours, point, balances(c, "local"), [])
    assert built[::-1].hex() == evidence["local_txid"], 3
    assert PublicKey(raw(c["remote"]["funding"])).verify(raw(c["signature"]), digest, hasher=None), 3
    built, _ = commitment(c, "remote", theirs, raw(c["point"]), balances(c, "remote"), [])
    assert built[::-1].hex() == evidence["remote_txid"], 3

    assert c["balance"] + evidence["peer_balance"] == c["capacity"] * 1000, 4

    last = peer_secret(c, theirs - 1) if theirs else bytes(32)
    assert evidence["reestablish"] == [ours + 1, theirs, last.hex()], 5

    made_up = [({"incoming": False, "hash160": hashlib.new("ripemd160", bytes(32)).hexdigest(), "expiry": 500}, 5000)]
    built, _ = commitment(c, "remote", theirs + 1, raw(c["next_point"]), balances(c, "remote", 5000), made_up)
    assert evidence["next"] == {"txid": built[::-1].hex(), "htlc_id": c["next_outgoing"]}, 6

    assert len(evidence["revoked"]) == theirs, 7
    for height, old in enumerate(evidence["revoked"]):
        rows = {row for row, htlc in enumerate(c["retired"]) if htlc["first"] <= height <= htlc["last"]}
        assert rows == {output["row"] for output in old["outputs"]}, 7
        htlcs = [(c["retired"][output["row"]], output["amount"]) for output in old["outputs"]]
        built, _ = commitment(c, "remote", height, public(peer_secret(c, height)), [old["ours"], old["theirs"]], htlcs)
        assert built.hex() == old["hash"], 7

    scid = c["scid"].to_bytes(8, "big")
    if announcement := raw(c["announcement"]):
        ends = sorted([(node, raw(c["local"]["funding"])), (raw(c["peer"]), raw(c["remote"]["funding"]))])
        keys = [ends[0][0], ends[1][0], ends[0][1], ends[1][1]]
        text = bytes(2) + raw(btc("getblockhash", 0))[::-1] + scid + b"".join(keys)
        assert all(is_signed(key, announcement[64 * at :][:64], text) for at, key in enumerate(keys)), 8
    update = raw(c["update"])
    assert is_signed(node, update[:64], update[64:]) and update[96:104] == scid, "policy"


def leaves(value: Any, path: tuple[Any, ...] = ()) -> Iterator[tuple[Any, Any, str]]:
    for key, inner in value.items() if isinstance(value, dict) else enumerate(value):
        name = (*path, key) if isinstance(key, str) else path
        if isinstance(inner, dict | list):
            yield from leaves(inner, name)
        else:
            yield value, key, ".".join(name)


def damage(channel: Any, node: bytes) -> None:
    """Changes each field in turn, and names those that no proof notices."""
    c, missed = copy.deepcopy(channel), []
    fields = list(leaves(c))
    for holder, key, name in fields:
        old = holder[key]
        if isinstance(old, str):
            holder[key] = old[:20] + ("11" if old[20:22] == "00" else "00") + old[22:]
        else:
            holder[key] = not old if isinstance(old, bool) else old + 1
        try:
            prove(c, node)
            missed.append(name)
        except (AssertionError, ValueError, IndexError):
            pass
        holder[key] = old
    print(f"{c['capacity']} sat: {len(missed)} of {len(fields)} changes unnoticed:", *sorted(set(missed)))


def main() -> None:
    export, census = (json.loads(Path(name).read_text()) for name in sys.argv[1:3])
    node, channels = public(raw(export["node_secret"])), export["channels"]
    assert node.hex() == census["identity_pubkey"], 1
    assert sorted(c["funding"] for c in channels) == sorted(c["channel_point"] for c in census["channels"])
    assert sorted(export["paid"]) == sorted(payment["payment_hash"] for payment in census["payments"])
    fees = {it["channel_point"]: (int(it["base_fee_msat"]), int(it["fee_per_mil"])) for it in census["channel_fees"]}
    for c in channels:
        prove(c, node)
        assert struct.unpack_from(">II", raw(c["update"]), 120) == fees[c["funding"]]
        if sys.argv[3:] == ["damage"]:
            damage(c, node)
    revoked, retired = sum(c["remote_number"] for c in channels), sum(len(c["retired"]) for c in channels)
    print(f"proved {len(channels)} channels, {revoked} revoked states, {retired} old HTLCs; {len(export['paid'])} paid")


main()
