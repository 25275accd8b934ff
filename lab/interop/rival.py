"""LND as a cluster: three instances that keep their state in etcd, and elect a leader there."""

import threading
import time
from contextlib import suppress
from pathlib import Path

import web
from bitcoind import Bitcoind
from hub import Hub
from lnd import Lnd
from machines import FLOATING, Failure, Machine, announce, run, until
from peer import PORT, Peer

ELECTED = ("NON_EXISTING", "LOCKED", "UNLOCKED", "RPC_ACTIVE", "SERVER_ACTIVE")


class Instance(Lnd):
    lease_s: int

    def command(self) -> list[str | Path]:
        options = f"""listen=0.0.0.0:{PORT} externalip={FLOATING}:{PORT} bitcoin.feerate=0
            db.backend=etcd db.etcd.host=127.0.0.1:2379 db.etcd.disabletls
            cluster.enable-leader-election cluster.id={self.name}
            cluster.leader-session-ttl={self.lease_s} numgraphsyncpeers=64
            healthcheck.leader.interval={max(1, self.lease_s // 3)}s"""
        own = [o for o in super().command() if not str(o).startswith(("--listen", "--externalip"))]
        return [*own, *(f"--{option}" for option in options.split())]

    def state(self) -> str:
        with suppress(Failure):
            host = f"{self.machine.address}:8080"
            return str(web.call(host, "/v1/state", None, timeout_s=0.5)["state"])
        return "silent"


class LndCluster(Hub):
    """A thread does what systemd and keepalived would, without their delays."""

    def __init__(self, lnd: Path, etcd: Path, folder: Path, chain: Bitcoind, lease_s: int) -> None:
        self.etcd = etcd
        self.hosts = [Machine(f"host-{n}", n, folder / f"host-{n}") for n in (1, 2, 3)]
        self.instances = {host: Instance(lnd, host, chain) for host in self.hosts}
        self.holder: Machine | None = None
        self.elections = 0
        for host in self.hosts:
            self.instances[host].lease_s = lease_s
            self.boot(host)
            threading.Thread(target=self.supervise, args=(host,), daemon=True).start()
        self.id, version = until("a leader", lambda: self.leader().identity())
        store = run(etcd, "--version").split()[2]
        self.version = f"{version} on etcd {store} with a lease of {lease_s} s"

    def boot(self, host: Machine) -> None:
        members = ",".join(f"{h.name}=http://{h.address}:2380" for h in self.hosts)
        # The two limits are those that LND's guide gives.
        options = f"""name={host.name} data-dir={host.folder}/etcd initial-cluster={members}
            listen-peer-urls=http://{host.address}:2380
            initial-advertise-peer-urls=http://{host.address}:2380
            listen-client-urls=http://127.0.0.1:2379 advertise-client-urls=http://127.0.0.1:2379
            max-txn-ops=16384 max-request-bytes=104857600"""
        host.start("etcd", self.etcd, *(f"--{option}" for option in options.split()))
        host.start("node", *self.instances[host].command())

    def supervise(self, host: Machine) -> None:
        was_elected = False
        while True:
            time.sleep(0.1)
            if (program := host.programs.get("node")) is None or program.poll() is not None:
                was_elected = False
                if program is not None and host.programs.get("node") is program:
                    host.start("node", *self.instances[host].command())
            elif not was_elected and self.instances[host].state() in ELECTED:
                was_elected = True
                self.move_address(host)

    def move_address(self, host: Machine) -> None:
        if self.holder:
            with suppress(Failure):
                run(*self.holder.inside("ip", "address", "delete", f"{FLOATING}/32", "dev", "eth0"))
        run(*host.inside("ip", "address", "add", f"{FLOATING}/32", "dev", "eth0"))
        announce(host)
        self.holder = host
        self.elections += 1

    def active(self) -> Machine:
        return until("a leader", lambda: self.holder, 300)

    def leader(self) -> Instance:
        return self.instances[self.active()]

    def instance(self, host: Machine) -> list[int]:
        return host.family("node")

    def wait_until_whole(self) -> None:
        whole = ["SERVER_ACTIVE", "WAITING_TO_START", "WAITING_TO_START"]
        instances = self.instances.values()
        until("two followers", lambda: sorted(i.state() for i in instances) == whole, 300)

    def address(self) -> str:
        return FLOATING

    def new_address(self) -> str:
        return self.leader().new_address()

    def is_funded(self) -> bool:
        is_synced = self.leader().height() == self.leader().chain.height()
        return (
            is_synced and self.leader().call("/v1/balance/blockchain")["confirmed_balance"] != "0"
        )

    def open(self, peer: Peer, capacity_sat: int, push_sat: int) -> None:
        self.leader().open(peer.id, peer.machine.address, capacity_sat, push_sat)

    def has_channel(self, short_id: str) -> bool:
        return any(channel.short_id == short_id for channel in self.leader().channels())

    def knows(self, peer: Peer) -> bool:
        return bool(self.leader().call(f"/v1/graph/node/{peer.id}")["node"]["addresses"])
