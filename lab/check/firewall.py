"""Drops one host's packets with nftables."""

import subprocess

from record import Json

# The lab's reader and the check's clients pass a partition, as they do on one machine.
WATCHED_PORTS = "{ 9736, 9739, 10009 }"
# Where an instance calls other hosts.
CALLED_PORTS = "{ 9737, 9739 }"
# Where relays carry peers' packets, by TCP and UDP.
TUNNEL_PORT = 9742


def matches(fault: Json, others: list[str], lab: str) -> list[str]:
    """What a fault drops, in terms of the `far` and `near` ends of a packet."""
    cluster = f"ip FARaddr {{ {', '.join(others)} }}"
    is_host = fault["target"] == "host"
    if fault["action"] in ("power_loss", "reboot") or fault["action"] == "freeze" and is_host:
        return [cluster, f"ip FARaddr {lab}"]
    if fault["action"] not in ("partition", "lose_packets"):
        return []
    of_instance = [f"{cluster} tcp FARport {CALLED_PORTS}", f"{cluster} tcp NEARport 9737"]
    of_instance += [f"{cluster} th {end}port {TUNNEL_PORT}" for end in ("FAR", "NEAR")]
    inside = [cluster] if is_host else of_instance
    outside = [f"ip FARaddr {lab} tcp NEARport != {WATCHED_PORTS}"]
    chance = f" numgen random mod 100 < {round(fault['share'] * 100)}" if "share" in fault else ""
    sides = {"cluster": inside, "peers": outside, "all": inside + outside}
    return [match + chance for match in sides[fault["from"]]]


def rules(faults: list[Json], others: list[str], lab: str) -> str:
    lines = ["table inet check", "delete table inet check", "table inet check {"]
    for hook, way, far, near in (("input", "inbound", "s", "d"), ("output", "outbound", "d", "s")):
        lines += [f"chain {hook} {{", f"type filter hook {hook} priority 0"]
        for fault in faults:
            if fault.get("direction", "both") in ("both", way):
                dropped = matches(fault, others, lab)
                lines += [f"{m.replace('FAR', far).replace('NEAR', near)} drop" for m in dropped]
        lines.append("}")
    return "\n".join([*lines, "}", ""])


def apply(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
