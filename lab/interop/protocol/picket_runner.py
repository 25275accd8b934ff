"""Lets lnprototest drive a cluster. It is the suite's runner, and a plugin for pytest."""

# mypy: disable-error-code="import-not-found"

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import lnprototest
import pytest
from lnprototest import EventError
from lnprototest.backend import Bitcoind
from pyln.proto import wire
from verdicts import NOT_PASSING

WARNING, ERROR, PING, PONG = 1, 17, 18, 19
OPEN_CHANNEL, ACCEPT_CHANNEL, GOSSIP_TIMESTAMP_FILTER = 32, 33, 265
# Their lengths up to the TLVs.
FIXED_BYTES = {OPEN_CHANNEL: 321, ACCEPT_CHANNEL: 272}
# No upfront script, and the one channel type that Picket has: bits 12 and 22.
ANCHORS = bytes.fromhex("0000 0103401000")
OPTIONS = {
    "option_data_loss_protect": "even",
    "option_gossip_queries": "odd",
    "option_static_remotekey": "even",
    "supports_open_accept_channel_type": "true",
}
WAIT_S = 15


def kind(message: bytes) -> int:
    return int.from_bytes(message[:2])


def pytest_configure() -> None:
    """The suite knows only the first form of anchors. Today's differs in having no HTLC fees."""
    commitment = lnprototest.commit_tx.Commitment
    build = commitment.__init__

    def with_anchors(self: object, **fields: object) -> None:
        build(self, **fields | {"option_static_remotekey": True, "option_anchor_outputs": True})

    commitment.__init__ = with_anchors
    lnprototest.HTLC.htlc_timeout_fee = lnprototest.HTLC.htlc_success_fee = lambda *_: 0


def pytest_collection_modifyitems(items: list[Any]) -> None:
    for item in items:
        if item.name in NOT_PASSING:
            item.add_marker(pytest.mark.xfail(reason=NOT_PASSING[item.name], strict=True))


def wait_for(what: str, look: Callable[[], Any]) -> Any:
    for _ in range(WAIT_S * 10):
        with suppress(subprocess.CalledProcessError):
            if answer := look():
                return answer
        time.sleep(0.1)
    raise TimeoutError(what)


class Runner(lnprototest.Runner):  # type: ignore[misc]
    def __init__(self, config: object) -> None:
        super().__init__(config)
        self.folder = Path(self.directory) / "run"
        self.programs: list[subprocess.Popen[bytes]] = []

    def command(self, *words: object) -> list[str]:
        config = self.folder / "picket/host-1/picket.toml"
        return [os.environ["PICKET"], *map(str, words), "--json", f"--config={config}"]

    def ask(self, *words: object) -> Any:
        return json.loads(subprocess.check_output(self.command(*words), stderr=subprocess.PIPE))

    def start(self) -> None:
        self.chain = Bitcoind(str(self.folder))
        self.chain.cmd_line[0] = os.environ["BITCOIND"]
        self.chain.cmd_line += ["-connect=0", "-keypool=4"]
        # The suite stops reading its output, so it must say less than a pipe holds.
        self.chain.cmd_line[:0] = ["bash", "-c", 'exec "$@" > >(grep --line-buffered Done)', "-"]
        self.chain.start()
        url = f"http://rpcuser:rpcpass@127.0.0.1:{self.chain.port}"
        local = [os.environ["PICKET"], "local", f"--dir={self.folder}/picket", f"--chain={url}"]
        environment = os.environ | {"PICKET_SABOTAGE": "known-keys"}
        self.programs = [subprocess.Popen(local, env=environment), self.chain.proc]
        uris = [row["uri"] for row in wait_for("an active instance", lambda: self.ask("id"))]
        roles = [row["role"] for row in self.ask("status")]
        self.node, self.address = uris[roles.index("active")].split("@")
        self.deposit(wait_for("the wallet", lambda: self.ask("wallet", "address"))[0]["address"])

    def deposit(self, address: str) -> None:
        """For the test's first block. The miner's wallet would want one more before it pays."""
        rpc = self.chain.rpc
        coin = {"txid": rpc.getblock(rpc.getblockhash(2))["tx"][0], "vout": 0}
        payment = rpc.createrawtransaction([coin], {address: 49.9999})
        rpc.sendrawtransaction(rpc.signrawtransactionwithwallet(payment)["hex"])

    def stop(self, print_logs: bool = False) -> None:
        for program in self.programs:
            program.terminate()
            program.wait()
        if print_logs:
            for log in self.folder.glob("picket/*/node.log"):
                print(log.read_text())
        self.programs = []
        shutil.rmtree(self.folder, ignore_errors=True)

    def restart(self) -> None:
        self.stop()
        super().restart()
        self.start()

    def teardown(self) -> None:
        self.stop(print_logs=True)
        super().teardown()

    def is_running(self) -> bool:
        return bool(self.programs)

    def connect(self, _: object, connprivkey: str) -> None:
        conn = lnprototest.Conn(connprivkey)
        host, port = self.address.split(":")
        ours, theirs = conn.connprivkey.secret, bytes.fromhex(self.node)
        conn.wire = wire.connect(wire.PrivateKey(ours), wire.PublicKey(theirs), host, int(port))
        conn.wire.connection.settimeout(WAIT_S)
        conn.has_sent = False
        self.add_conn(conn)

    def recv(self, event: object, conn: Any, outbuf: bytes) -> None:
        """The suite is older than the rule that an offer names its channel type."""
        if len(outbuf) == FIXED_BYTES.get(kind(outbuf)):
            outbuf += ANCHORS
        conn.wire.send_message(outbuf)
        conn.has_sent = True

    def get_output_message(self, conn: Any, event: object) -> bytes | None:
        """None if the node hung up. Silence is an error, lest it pass for that."""
        try:
            return bytes(conn.wire.read_message())
        except TimeoutError:
            raise EventError(event, "The node is silent") from None
        except (ValueError, ConnectionError):
            return None

    def check_error(self, event: object, conn: Any) -> str | None:
        """The next message, or None at a hang-up, which a warning may come before."""
        super().check_error(event, conn)
        while message := self.get_output_message(conn, event):
            if kind(message) not in (WARNING, GOSSIP_TIMESTAMP_FILTER):
                return message.hex()
        return None

    def check_final_error(
        self, event: object, conn: Any, expected: bool, must_not_events: list[Any]
    ) -> None:
        """Unless the test expects otherwise, the node must still answer a ping."""
        if conn.has_sent and not expected:
            time.sleep(0.3)
            conn.wire.send_message(PING.to_bytes(2) + bytes(4))
            while message := self.get_output_message(conn, event):
                if kind(message) == ERROR or any(e.matches(message) for e in must_not_events):
                    raise EventError(event, f"The node sent {message!r}")
                if kind(message) == PONG:
                    break
            else:
                raise EventError(event, "The node hung up")
        conn.wire.connection.close()

    def getblockheight(self) -> int:
        return int(self.chain.rpc.getblockcount())

    def trim_blocks(self, newheight: int) -> None:
        self.chain.rpc.invalidateblock(self.chain.rpc.getblockhash(newheight + 1))

    def add_blocks(self, event: object, txs: list[str], n: int) -> None:
        for tx in txs:
            self.chain.rpc.sendrawtransaction(tx)
        self.chain.rpc.generatetoaddress(n, self.chain.rpc.getnewaddress())
        # For the node's next poll.
        time.sleep(1)

    def expect_tx(self, event: object, txid: str) -> None:
        shown = bytes.fromhex(txid)[::-1].hex()
        wait_for(shown, lambda: shown in self.chain.rpc.getrawmempool())

    def fundchannel(self, event: object, conn: Any, amount: int, *_: object) -> None:
        wait_for("the deposit", lambda: self.ask("wallet")[0]["confirmed_sat"])
        wait_for("the connection", lambda: self.ask("peers"))
        opening = self.command("open", conn.pubkey.format().hex(), amount)
        self.programs.insert(0, subprocess.Popen(opening))

    def close_channel(self, channel_id: str) -> None:
        self.ask("close", channel_id)

    def get_keyset(self) -> Any:
        return lnprototest.KeySet("11", "12", "14", "13", "FF" * 32)

    def get_node_privkey(self) -> str:
        return "01"

    def get_node_bitcoinkey(self) -> str:
        return "10"

    def has_option(self, optname: str) -> str | None:
        return OPTIONS.get(optname)

    def unused(self, *_: object) -> None:
        raise NotImplementedError("no test that the suite runs calls this")

    invoice = addhtlc = accept_add_fund = init_rbf = add_startup_flag = unused
