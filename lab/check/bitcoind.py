"""Calls the simulated chain, as anyone with its password could."""

import http.client
import json
import os
import tomllib
from base64 import b64encode
from pathlib import Path
from urllib.parse import urlsplit

from chain import FAUCET
from record import Json

BECH32 = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


def post(config: Path, request: Json) -> Json:
    source = tomllib.loads(config.read_text())["chain"][0]
    password = b64encode((config.parent / source["credentials_file"]).read_bytes().strip())
    connection = http.client.HTTPConnection(urlsplit(source["url"]).netloc, timeout=30)
    connection.request("POST", "/", json.dumps(request), {"Authorization": b"Basic " + password})
    return json.load(connection.getresponse())


def call(config: Path, method: str, *params: str | int) -> Json:
    reply = post(config, {"id": 1, "method": method, "params": params})
    if reply["error"]:
        raise RuntimeError(f"{method}: {reply['error']}")
    return reply["result"]


def script(address: str) -> bytes:
    """Of a P2WPKH address."""
    bits = "".join(f"{BECH32.index(letter):05b}" for letter in address[-38:-6])
    return b"\x00\x14" + int(bits, 2).to_bytes(20)


def pay(config: Path, address: str, coins: int, sat: int) -> None:
    """Pays from the chain's faucet."""
    output = f"{sat.to_bytes(8, 'little').hex()} 16 {script(address).hex()}"
    source = f"{(FAUCET + os.urandom(16)).hex()} 00000000 00 ffffffff"
    raw = f"02000000 0001 01 {source} {coins:02x} {output * coins} 010101 00000000"
    call(config, "sendrawtransaction", raw.replace(" ", ""))


def tip_has_transaction(config: Path) -> bool:
    """A block's count of transactions follows its header of 80 bytes, and includes the reward."""
    block = call(config, "getblock", call(config, "getblockchaininfo")["bestblockhash"], 0)
    return bytes.fromhex(block)[80] > 1
