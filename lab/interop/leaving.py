"""An LND that will move to Picket, and what its operator does to it beforehand."""

import shutil
import signal
import time
from pathlib import Path

from bitcoind import Bitcoind
from lnd import Lnd, encode
from machines import Machine, run, send, until
from peer import PORT, Peer
from web import Json

PASSWORD = "correct horse"
DATABASES = ("bolt", "sqlite", "sqlite-native", "postgres", "postgres-native", "etcd")
LAX = ("--noseedbackup", "--no-macaroons")


def start_database(kind: str, machine: Machine, etcd: Path | None) -> str:
    """Returns the lines for lnd.conf. Postgres's programs must be on the PATH."""
    backend = kind.removesuffix("-native")
    lines = f"[db]\ndb.backend={backend}\ndb.use-native-sql={backend != kind}\n"
    data = machine.folder.with_name(backend)
    if backend == "etcd":
        limits = ("--max-txn-ops=16384", "--max-request-bytes=104857600")
        machine.start("etcd", etcd or "etcd", f"--data-dir={data}", *limits)
        lines += "db.etcd.host=127.0.0.1:2379\ndb.etcd.disabletls=true\n"
    elif backend == "postgres":
        # It refuses to run as root.
        user = ("unshare", "--map-user=1")
        run(*user, "initdb", "--no-sync", "--auth=trust", "--username=postgres", data)
        machine.start("postgres", *user, "postgres", "-D", data, "-k", "", "-h", "127.0.0.1")
        until("Postgres", lambda: run(*machine.inside("pg_isready", "-h", "127.0.0.1")))
        lines += "db.postgres.dsn=postgres://postgres@127.0.0.1/postgres?sslmode=disable\n"
    return lines


def copy_on_server(kind: str, machine: Machine, conf: Path, name: str) -> None:
    """Copies the database of a stopped LND, if a server has it, and points `conf` at the copy."""
    if kind.startswith("postgres"):
        run(
            *machine.inside("createdb", "-h", "127.0.0.1", "-U", "postgres", "-T", "postgres", name)
        )
        conf.write_text(conf.read_text().replace("/postgres?", f"/{name}?"))
    elif kind == "etcd":
        data, port = machine.folder.with_name(kind), 2400 + 2 * len(machine.programs)
        urls = (f"--{it}-client-urls=http://127.0.0.1:{port}" for it in ("listen", "advertise"))
        own = shutil.copytree(data, data.with_suffix(f".{name}"))
        program = Path(f"/proc/{machine.programs['etcd'].pid}/exe").resolve()
        peers = f"--listen-peer-urls=http://127.0.0.1:{port + 1}"
        machine.start(f"etcd-{name}", program, f"--data-dir={own}", peers, *urls)
        conf.write_text(conf.read_text().replace(":2379", f":{port}"))


class Leaving(Lnd):
    """As in service, it has macaroons and a password, and lnd.conf says where its database is."""

    def __init__(
        self, program: Path, machine: Machine, chain: Bitcoind, exporter: Path, database: str = ""
    ) -> None:
        super().__init__(program, machine, chain)
        self.options: list[str] = []
        self.census = self.folder / "census"
        self.unlock = f"--wallet-unlock-password-file={self.folder}/password"
        self.exporter = machine.inside(exporter, f"--lnddir={self.folder}", self.unlock)
        (self.folder / "password").write_text(f"{PASSWORD}\n")
        (self.folder / "lnd.conf").write_text(f"[Bitcoin]\nbitcoin.regtest=true\n{database}")

    def command(self) -> list[str | Path]:
        own = ["--wallet-unlock-allow-create", "--protocol.option-scid-alias", "--maxbackoff=2s"]
        usual = [option for option in super().command() if option not in LAX]
        return [*usual, self.unlock, *own, *self.options]

    def macaroon(self) -> bytes:
        file = self.folder / "data/chain/bitcoin/regtest/admin.macaroon"
        return file.read_bytes() if file.exists() else b""

    def identity(self) -> tuple[str, str] | None:
        if self.call("/v1/state")["state"] == "NON_EXISTING":
            words = self.call("/v1/genseed")["cipher_seed_mnemonic"]
            wallet = {"cipher_seed_mnemonic": words, "wallet_password": encode(PASSWORD.encode())}
            self.call("/v1/initwallet", wallet)
        return super().identity()

    def stop(self) -> None:
        process = self.machine.programs.pop("peer")
        send([process.pid], signal.SIGTERM)
        process.wait()

    def connect(self, peer: Peer) -> None:
        if all(row["pub_key"] != peer.id for row in self.call("/v1/peers")["peers"]):
            address = {"pubkey": peer.id, "host": f"{peer.machine.address}:{PORT}"}
            self.call("/v1/peers", {"addr": address})

    def open_batch(self, channels: list[tuple[Peer, Json]]) -> None:
        """Each has the fields of LND's `BatchOpenChannel`."""
        for peer in {peer for peer, _ in channels}:
            self.connect(peer)
        rows = [{"node_pubkey": encode(bytes.fromhex(peer.id))} | it for peer, it in channels]
        self.call("/v1/channels/batch", {"channels": rows, "sat_per_vbyte": 2})

    def wait_until_idle(self) -> None:
        def is_idle() -> bool:
            before = self.numbers()
            time.sleep(2)
            return before == self.numbers() and not self.htlcs()

        until(f"{self.name}'s updates to end", is_idle)

    def numbers(self) -> list[str]:
        return [row["num_updates"] for row in self.call("/v1/channels")["channels"]]

    def send_all(self, address: str) -> None:
        """By PSBT, since `sendcoins` keeps back the reserve for anchors."""
        coins = self.call("/v1/utxos?max_confs=1000000")["utxos"]
        points = [coin["outpoint"] | {"txid_bytes": ""} for coin in coins]
        for point in points:
            self.call("/v2/wallet/utxos/lease", {"id": encode(b"1" * 32), "outpoint": point})
        inputs = [{"txid": point["txid_str"], "vout": point["output_index"]} for point in points]
        psbt = self.chain.call("createpsbt", inputs, [{address: 0.00001}])
        template = {"psbt": psbt, "existing_output_index": 0}
        funded = self.call("/v2/wallet/psbt/fund", {"coin_select": template, "sat_per_vbyte": 2})
        signed = self.call("/v2/wallet/psbt/finalize", {"funded_psbt": funded["funded_psbt"]})
        self.call("/v2/wallet/tx", {"tx_hex": signed["raw_final_tx"]})

    def take_census(self) -> str:
        return run(*self.exporter, "--census", self.census, "census")

    def stamp(self) -> None:
        run(*self.exporter, "--census", self.census, "stamp")
