"""Three routed zones. The lab's own namespace is the router between them and the peers' bridge."""

import threading
import time
from contextlib import suppress
from http.client import HTTPConnection, HTTPException

from machines import ROUTED, ZONES, Failure, Machine, mac, run, until

ENTRY_PORT = 9741
# From a host's request until packets go there.
MOVE_S = 1.0
CHECK_S = 0.02


class Zone(Machine):
    """A host on a subnet of its own."""

    def plug_in(self) -> None:
        name, self.address = self.name, ZONES[self.number - 1]
        gateway = self.address.rsplit(".", 1)[0] + ".254"
        outside = f"""link set {name} address {mac(254)} up
            address add {gateway}/24 dev {name}
            route add default via {self.address} table {self.number}\n"""
        self.attach(outside, f"route add default via {gateway}\n")

    def unplug(self) -> None:
        run("ip", "link", "set", self.name, "down")

    def asks(self) -> bool:
        connection = HTTPConnection(self.address, ENTRY_PORT, timeout=1)
        try:
            connection.request("GET", "/health/entry")
            return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False
        finally:
            connection.close()


class Router:
    """Sends the routed address to the host that asked last, as a pass-through balancer would."""

    def __init__(self, zones: list[Zone]) -> None:
        self.target: Zone | None = None
        self.lock = threading.Lock()
        # As in a cloud, only the host that has an address may send from it.
        run("sysctl", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=1")
        # A lost zone is silent, and causes no ICMP error.
        run("ip", "route", "add", "blackhole", "default")
        for zone in zones:
            threading.Thread(target=self.follow, args=(zone,), daemon=True).start()

    def follow(self, zone: Zone) -> None:
        while True:
            time.sleep(CHECK_S)
            if zone is not self.target and zone.asks():
                time.sleep(MOVE_S)
                self.move(zone)

    def move(self, zone: Zone) -> None:
        with self.lock:
            commands = f"rule add to {ROUTED} table {zone.number} priority 2\n"
            if self.target:
                commands += f"rule delete to {ROUTED} table {self.target.number}\n"
            run("ip", "-batch", "-", stdin=commands)
            self.target = zone

    def entry(self) -> Zone:
        return until("a host to ask for the address", lambda: self.target)


class Spreader:
    """Spreads connections over the hosts that ask for the address, as an anycast router would."""

    def __init__(self, zones: list[Zone]) -> None:
        self.asking: set[Zone] = set()
        self.lock = threading.Lock()
        run("sysctl", "net.ipv4.ip_forward=1", "net.ipv4.fib_multipath_hash_policy=1")
        run("sysctl", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.default.rp_filter=0")
        run("ip", "route", "add", "blackhole", "default")
        for zone in zones:
            threading.Thread(target=self.follow, args=(zone,), daemon=True).start()

    def follow(self, zone: Zone) -> None:
        while True:
            time.sleep(CHECK_S)
            asks = zone.asks()
            with self.lock:
                if asks != (zone in self.asking):
                    self.asking ^= {zone}
                    self.spread()

    def spread(self) -> None:
        hops = [word for zone in self.asking for word in ("nexthop", "via", zone.address)]
        # It fails while a lost host is among them, and is repeated once that is found out.
        with suppress(Failure):
            run("ip", "route", "replace" if hops else "delete", ROUTED, *hops)
