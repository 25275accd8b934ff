# Where packets enter, and what a relay may send

[Takeovers in a routed network](zones.md) chose a relay in each parent. This is what changed when it was joined to the node.
Times are single runs on 32 cores at a load average of 60 to 120.

## A successor must not have to find out

The trial's successor greeted the relays at its takeover, and gave the entry 60 ms to answer. That withdrew an entry that had only paused. Waiting a whole lease
would add 200 ms to the headline. So standbys greet the relays all the time, and the successor asks for the address within one greeting, 25 ms.
It costs 720 small datagrams a second in the cluster. It also gave two things that we had not planned:

- Each host's links can be shown and checked before that host is active.
- Standbys pass the active's decision on. We first had a relay withdraw when it heard no active, but a slow takeover then makes a proxy cut every connection.
  Now it withdraws only if it hears no other host at all, and learns from a standby if the active has moved on.

Silence is counted in greetings, so an instance that pauses blames nobody. A parked active decides nothing: it may be the one that is cut off, and would take the address along.

## What proves a move

| Proof | Why not |
|---|---|
| The mover's word | A balancer gives none, and a command returns before the network has followed |
| Send through the new host, and wait for answers | Where the network translates, those packets leave from another address, and each peer resets its connection |
| Any packet that arrives | Right without translation. With it, a scan of the host's own address looks the same |
| **A knock, or a peer's packet. With translation, only one from mid-stream, at a host that asks** | Chosen |

Where knocks do not pass, the node speaks first after 3 s at its first start, and otherwise after 60 s. A host that gets no address in 20 s gives way. With a fixed
patience a network that needs 50 s never got there, so it doubles.

## A lease that is released early

A permit lasts until the lease's deadline, and a release does not wait for that.

| Option | |
|---|---|
| The successor's epoch bars the old one | Only once its greeting has arrived. With the wait removed, the simulation fails at seed 20 |
| Short permits, and a wait that long | A permit must outlast a round trip, so every handover would pay for the worst link |
| Recall in the node's handover | Halts and doubt release the lease inside the log, and would miss it |
| **The gate keeps each relay's *loan*, and the holder writes no release while one is out** | Chosen. It costs one round trip, and nothing for a relay that was not used |

A parent does not know which relays its child used, so it needs all three. While a host is down, a crash thus costs a lease: 0.32 s in the runs below.

The model has 106,217 states with a relay and three writes, and each of six rules breaks the silence when removed. The simulation ran 20,000 seeds, in which relays sent
41 million packets and dropped 313,504 superseded ones. Its packets are empty: the application's messages do not pass the relays there. Of seven rules removed, it caught five
within 202 seeds. It missed a permit that any relay accepts, and a loan that any answer ends, in 1,000. Each of those has a test of its own.

## Keys

A key from the seed alone would stay with a replaced machine. A key for each host, told to the others, would let that machine pose as one of them. So each relay
grants a random key to each instance, over the mesh's TLS. Standbys have theirs already, so a takeover still has no handshake. AES-GCM gave way to HMAC, which needs no counter: the packets are as the
internet sees them. Its cost was not measured by itself.

## Recipes

| Mover | A planned move | A ping across the loss of the entry's zone |
|---|---|---|
| BIRD 2.0.12 with BFD | 0.1 s or less | 0.53 s |
| keepalived 2.2.7, checking each second | 1.0 to 1.1 s | 0.94 s |
| A command, with translation | 0.1 s or less | 0.52 s |

The kernel has no IPVS. Debian's `pen` passes packets through, but by rewriting Ethernet addresses, and was not run. So keepalived follows the health check with a route, and the kernel passes the packets.
These tests have run only as root, since that machine's `/dev/net/tun` is closed to others.

With three each of LND, Core Lightning and ldk-node, the seconds until a payment that began after the fault was paid. None failed. The crash kills the parent too.

| | A handover | A crash | A host's loss |
|---|---|---|---|
| Routed, a move of 3 s, entering at the active's host. All 10 sessions were resumed each time | 0.4 to 0.6 | 3.5 to 3.8 | 3.6 to 3.7 |
| haproxy, peers that entered elsewhere | 0.5 to 0.8 | 0.5 to 0.8 | 0.4 to 0.5 |
| haproxy, peers whose entry was lost | | 1.9 to 3.8 | 1.3 to 16.9, and 52 in an earlier run |

That 3.8 was first 14.1. The host hid its kernel's resets for 10 s after the relay's end, and LDK refuses a second connection while it holds the first.
It now hides them for 3 s where connections cannot move, and for 60 s where they can.

## What is missing

- `picket entry check` does not test ICMP, the ports for dials, or how soon the network notices a dead host.
- The reason why a move command failed is only in its host's log.
- The lapse of a grant after 30 s has no test. Shutting out by address has.
- Nothing was run against AWS or Google Cloud.
- No test runs the packaged units with an `[entry]`. One run did, on five containers with systemd-networkd, a firewall and a move command. Nine restarts, reboots and
  other faults, a zone's loss among them, failed no payment of two LND peers, and the slowest took 1.7 s. Real-time priority was not to be had there.
