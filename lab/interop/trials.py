"""The trials. Each has a network of its own, and yields a verdict on each thing that it tries."""

import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeVar

import habits
from bitcoind import Bitcoind
from chores import Chores
from cln import CoreLightning
from cluster import Cluster
from eclair import Eclair
from fixture import Fixture
from flows import Flows
from hub import Hub
from incumbent import Incumbent
from ldk import LdkNode
from lnd import Lnd
from machines import Failure, Machine, until
from moving import Move
from network import CAPACITY_SAT, CONFIRMATIONS, Network, mine, start_peers, wait_for_routes
from paths import Paths
from peer import Peer
from race import Race, add_channels, outage, rate
from raising import Raising
from rebalancing import Loop
from rival import LndCluster
from splicing import HeldAcross, Splicing
from streams import Streams, give_quirk
from takeovers import take_over
from towers import Tower
from upgrade import Upgrade
from wire import Wire

KINDS: dict[str, type[Peer]] = {"lnd": Lnd, "cln": CoreLightning, "eclair": Eclair, "ldk": LdkNode}
# The cluster's layout, and whether it resumes sessions.
TAKEOVERS = {
    "resumed": ("floating", True),
    "reset": ("floating", False),
    "no-floating": ("fixed", False),
    "zones": ("routed", True),
}
# Those that can hold an HTLC by themselves.
HOLDERS = ("lnd", "cln", "ldk")
REPEATS = 3

H = TypeVar("H", bound=Hub)


@dataclass
class Setup:
    programs: dict[str, Path]
    out: Path
    takeovers: int
    seed: int
    only: str
    race: Race
    database: str
    entry: str

    def chain(self) -> Bitcoind:
        return Bitcoind(self.programs["bitcoind"], self.out / "bitcoind")

    def picket(self, layout: str = "floating", resumes: bool = True) -> Cluster:
        floats, routed = layout == "floating", layout == "routed"
        return Cluster(self.programs["picket"], self.out / "picket", floats, resumes, routed)

    def network(
        self,
        chain: Bitcoind,
        hub: H,
        names: Iterable[str],
        pairs: int = 1,
        prepare: Callable[[Machine], None] | None = None,
    ) -> Network[H]:
        kinds = {
            name: (KINDS[name], self.programs[name]) for name in names if name in self.programs
        }
        peers = start_peers(kinds, pairs, chain, self.out, prepare)
        print(
            ", ".join([hub.version, chain.version, *(peer.version for peer in peers[:: 2 * pairs])])
        )
        return Network(chain, hub, peers)


def judge(what: str, attempt: Callable[[], str]) -> bool:
    """Prints the verdict, and returns whether it is other than a failure."""
    try:
        print(f"passed: {what}. {attempt()}")
    except NotImplementedError as reason:
        print(f"NOT RUN: {what}: {reason}")
    except Failure as failure:
        traceback.print_exc()
        print(f"FAILED: {what}: {failure}")
        return False
    return True


def pairs(network: Network[Hub]) -> str:
    network.open(network.peers)
    wait_for_routes(network.peers)
    until("every peer's announcement", lambda: all(map(network.hub.knows, network.peers)))
    return f"{len(network.peers)} peers"


def put_holder_behind(peer: Eclair, setup: Setup, network: Network[Hub]) -> None:
    name = f"{peer.name}-h"
    machine = Machine(name, peer.machine.number + 100, setup.out / name)
    peer.holder = holder = LdkNode(setup.programs["ldk"], machine, network.chain)
    holder.start()
    network.chain.pay([holder.new_address()], 0.5)
    mine(network.chain, [peer, holder], 1)
    # It refuses the channel until its wallet has seen those coins.
    time.sleep(3)
    peer.open(holder.id, machine.address, CAPACITY_SAT, 0)
    until("the funding", lambda: network.chain.call("getrawmempool"))
    network.mine(CONFIRMATIONS)
    until(f"{name}'s channel", lambda: any(channel.is_active for channel in holder.channels()))


def flows(setup: Setup, kind: str) -> Iterator[bool]:
    network = setup.network(setup.chain(), setup.picket(), [kind])
    for peer in network.peers:
        if isinstance(peer, Eclair) and "ldk" in setup.programs:
            put_holder_behind(peer, setup, network)
    for what, flow in Flows(network).all().items():
        if setup.only in what:
            yield judge(what, flow)


def simple_close(setup: Setup, _: str) -> Iterator[bool]:
    network = setup.network(setup.chain(), setup.picket("routed"), ["lnd", "cln"])
    for first, second in zip(network.peers[::2], network.peers[1::2], strict=True):
        for what, flow in Raising(network, [first, second]).all().items():
            if setup.only in (named := f"{first.version}: {what}"):
                yield judge(named, flow)


def splicing(setup: Setup, _: str) -> Iterator[bool]:
    chain, picket = setup.chain(), setup.picket("routed")
    wire, network = Wire(picket.hosts), setup.network(chain, picket, ["cln", "ldk"])
    yield judge("payments between every pair", partial(pairs, network))
    trial = Streams(network, wire, setup.takeovers, setup.seed, setup.out)
    flows = Splicing(trial).all()
    if pair := [peer for peer in network.peers if isinstance(peer, CoreLightning)]:
        flows |= HeldAcross(network, [*pair]).all()
    for what, flow in flows.items():
        if setup.only in what:
            yield judge(what, flow)


def rebalancing(setup: Setup, _: str) -> Iterator[bool]:
    network = setup.network(setup.chain(), setup.picket(), ["ldk"])
    middle = LdkNode(
        setup.programs["ldk"], Machine("middle", 99, setup.out / "middle"), network.chain
    )
    middle.start()
    network.chain.pay([middle.new_address()], 0.5)
    mine(network.chain, [middle, *network.peers], 1)
    for what, flow in Loop(network, middle, setup.programs["bos"], setup.out / "bos").all().items():
        yield judge(what, flow)


def paths(setup: Setup, _: str) -> Iterator[bool]:
    network, far = setup.network(setup.chain(), setup.picket(), ["lnd", "cln", "ldk"]), None
    if "lnd" in setup.programs:
        far = Lnd(setup.programs["lnd"], Machine("far", 99, setup.out / "far"), network.chain)
        far.start()
    for what, flow in Paths(network, far).all().items():
        yield judge(what, flow)


def takeovers(setup: Setup, way: str) -> Iterator[bool]:
    network = setup.network(setup.chain(), setup.picket(*TAKEOVERS[way]), KINDS)
    yield judge("payments between every pair", partial(pairs, network))
    yield judge("takeovers", lambda: "\n  ".join(take_over(network, setup.takeovers, setup.seed)))


def streams(setup: Setup, name: str) -> Iterator[bool]:
    chain, new = setup.chain(), setup.programs["picket"]
    first = setup.programs["release"] if name == "upgrade" else new
    floats, anycast = setup.entry == "floating", setup.entry == "anycast"
    picket = Cluster(first, setup.out / "picket", floats, True, not floats, anycast=anycast)
    # The last release stalls a peer that scales no window.
    prepare = None if name == "upgrade" else partial(give_quirk, setup.seed)
    wire, network = Wire(picket.hosts), setup.network(chain, picket, KINDS, prepare=prepare)
    yield judge("payments between every pair", partial(pairs, network))
    trial = Streams(network, wire, setup.takeovers, setup.seed, setup.out)
    if name == "upgrade":
        for what, step in Upgrade(trial, first, new).all().items():
            yield judge(what, step)
    steps = Chores(trial).all() if name == "chores" else {"takeovers": trial.busy}
    for what, flow in steps.items():
        if setup.only in what:
            yield judge(what, flow)


def connections(setup: Setup, _: str) -> Iterator[bool]:
    network = setup.network(setup.chain(), setup.picket("fixed", resumes=False), KINDS)
    yield judge("payments between every pair", partial(pairs, network))
    for habit in (habits.second_connection, habits.reset, habits.silence):
        yield judge(habit.__name__.replace("_", " "), partial(habit, network))


def race(setup: Setup, name: str) -> Iterator[bool]:
    chain = setup.chain()
    if name == "race-picket":
        hub: Hub = setup.picket()
    else:
        lnd, etcd = setup.programs["lnd"], setup.programs["etcd"]
        hub = LndCluster(lnd, etcd, setup.out / "hub", chain, setup.race.lease_s)
    network = setup.network(chain, hub, KINDS, setup.race.pairs)
    yield judge("payments between every pair", partial(pairs, network))
    yield judge("channels", partial(add_channels, network, setup.race.channels))
    # The rate comes last, because each recent forward makes LND slower to start.
    for what in ("crash", "host loss", "freeze", "rate"):
        measure = partial(rate, network) if what == "rate" else partial(outage, network, what)
        for _ in range(REPEATS * (setup.only in what)):
            yield judge(what, measure)


def moving(setup: Setup, trial: str) -> Iterator[bool]:
    kinds = {
        name: (KINDS[name], setup.programs[name]) for name in HOLDERS if name in setup.programs
    }
    chain = setup.chain()
    peers = start_peers(kinds, setup.race.pairs, chain, setup.out)
    picket = Cluster(setup.programs["picket"], setup.out / "picket", True, True, moving_in=True)
    old = Incumbent(setup.programs, chain, peers, setup.out, setup.database)
    move = Move(old, Network(chain, picket, peers))
    steps = move.all(setup.race.channels, setup.takeovers, setup.seed)
    if trial == "towers-imported":
        tower = Tower(move.network, setup.programs["bitcoind"], setup.out)
        steps = move.before_cheats(tower.revoked) | {"a tower is added": tower.set_up}
        steps |= tower.punishment()
    for what, step in steps.items():
        yield judge(what, step)


def towers(setup: Setup, _: str) -> Iterator[bool]:
    network = setup.network(setup.chain(), setup.picket(), ["lnd", "ldk"])
    tower = Tower(network, setup.programs["bitcoind"], setup.out)
    steps = {"a tower is added": tower.set_up, "peers keep old states": tower.keep_old_states}
    for what, step in (steps | tower.punishment()).items():
        yield judge(what, step)


def record_fixture(setup: Setup, _: str) -> Iterator[bool]:
    yield judge("the fixture", Fixture(setup.programs, setup.chain(), setup.out).record)


TRIALS: dict[str, Callable[[Setup, str], Iterator[bool]]] = {
    **dict.fromkeys(KINDS, flows),
    **dict.fromkeys(TAKEOVERS, takeovers),
    "rebalancing": rebalancing,
    "paths": paths,
}
# These run only when they are named.
MEASUREMENTS = {
    "connections": connections,
    "simple-close": simple_close,
    "splicing": splicing,
    "towers": towers,
    **dict.fromkeys(("streams", "chores", "upgrade"), streams),
    "race-picket": race,
    "race-lnd": race,
    **dict.fromkeys(("moving", "towers-imported"), moving),
    "fixture": record_fixture,
}
