"""A real bitcoind on regtest, with a wallet that mines and pays."""

import json
from pathlib import Path

import web
from machines import SUBNET, Machine, run, until
from web import Json

USER, PASSWORD = "picket", "regtest"
ADDRESS, PORT = f"{SUBNET}.9", 18443
ZMQ_BLOCKS, ZMQ_TRANSACTIONS, ZMQ_HASHES = (f"tcp://{ADDRESS}:{p}" for p in (28332, 28333, 28334))


class Bitcoind:
    def __init__(self, program: Path, folder: Path) -> None:
        machine = Machine("bitcoind", 9, folder)
        self.version = run(program, f"-datadir={folder}", "-version").splitlines()[0]
        # Knots relays less than Core unless it is told otherwise, and Core ignores the line.
        (folder / "bitcoin.conf").write_text(
            f"""regtest=1\ncorepolicy=1\n[regtest]\nlisten=0\nconnect=0\ntxindex=1
            rpcbind={ADDRESS}\nrpcallowip={SUBNET}.0/16\nrpcuser={USER}\nrpcpassword={PASSWORD}
            rpcworkqueue=256\nfallbackfee=0.00002\naddresstype=bech32\nchangetype=bech32
            zmqpubrawblock={ZMQ_BLOCKS}\nzmqpubrawtx={ZMQ_TRANSACTIONS}
            zmqpubhashblock={ZMQ_HASHES}\nunsafesqlitesync=1\nmaxmempool=5\nmaxtxfee=1\n"""
        )
        machine.start("bitcoind", program, f"-datadir={folder}")
        until("bitcoind", lambda: self.call("createwallet", "miner"))
        self.payout = self.call("getnewaddress")
        self.mine(200)

    def call(self, method: str, *params: Json, wallet: str = "miner") -> Json:
        body = json.dumps({"id": 0, "method": method, "params": params})
        answer = web.call(f"{ADDRESS}:{PORT}", f"/wallet/{wallet}", body, f"{USER}:{PASSWORD}")
        return answer["result"]

    def height(self) -> int:
        return int(self.call("getblockcount"))

    def mine(self, blocks: int) -> None:
        self.call("generatetoaddress", blocks, self.payout)

    def pay(self, addresses: list[str], coins: float, sat_per_vbyte: float = 2) -> None:
        outputs = [{address: coins} for address in addresses]
        self.call("send", outputs, None, "unset", sat_per_vbyte, {"minconf": 1})

    def is_unspent(self, point: str, counting_mempool: bool = True) -> bool:
        txid, index = point.split(":")
        return self.call("gettxout", txid, int(index), counting_mempool) is not None
