# IPv6 in the tunnel

**The problem.** A takeover ended every connection over IPv6. This is what 0.8.0 does, by reading it:

| Entry | Calls over IPv6 | Dials over IPv6 |
|---|---|---|
| `routed`, `anycast`, `own` | Nothing listens | From the active's own address, outside the tunnel |
| `proxy` | The proxy's IPv4 connection is kept | The same |
| A floating address | Nothing listens | The same |

All of that stays, unless `entry.address_v6` is set. A connection can outlast a host only at an address that outlasts it, so the operator must give one.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Both families in every type | No translation | Some 30 files name an IPv4 address. Restoring, probing, sniffing, the inner addresses and their rules would each have two forms, and every record of a route a second variant |
| Dial from each host's own IPv6 address, through its relay | No setting | It outlasts a crash and not a host's loss, after which the peer would wait for a trial's 6 s where it is now dialled at once |
| Stand-ins that are a hash of the address | Nothing to log | The way back needs a table all the same, and two peers can collide |
| **Stand-ins from a table, and the real address in the log** | Sockets, holds, trials and receipts are unchanged. One record | Two conversions, and a table that strangers can fill |

## What had to be decided

- **Stand-ins are in 0.0.0.0/8.** Linux has routed it since 5.3, and no network does. Some private networks use 240.0.0.0/4, and a proxy may be there. An IPv4 packet from that range is dropped, and a peer that announces such an address is not dialled through the tunnel.
- **The table is bounded.** After 32,000 new addresses, those without a logged connection are forgotten. A keyed hash chooses the stand-in, so a caller in mid-handshake gets the same again.
- **No packet is over 1,280 bytes,** since both ends' MSS is lowered to 1,220. So no "packet too big" has to be translated. No ICMPv6 comes in at all, and a dial to an unreachable peer waits for its timeout.
- **The errors that undo a backoff** leave as "no route". Linux heeds those: the test with 18 s of dark passes over IPv6.
- **Only IPv4 proves a move.** The two routes may change at different times, and an IPv6 packet would have the active send IPv4 through a host that lacks the address. For the same reason IPv6 receipts excuse no host.
- **The address is deprecated on each host,** or the kernel could choose it for the host's own connections. BIRD exports it all the same.
- **The hosts' settings may differ in it,** so that it can be added host by host.

## Tests

Eight of the transport's tests of streams also run over IPv6, behind a stateful firewall, and one dials over a path of 1,280 bytes.
With BIRD and the real programs, two channel peers keep their connections through a crash and the loss of the active's zone, at a routed and at an anycast address.

Not run: IPv6 under load or in the lab's workloads, whose network is IPv4, and a packet that waits for neighbour discovery as its permit ends. The relay's IPv6 socket has the same tag in the packet filter as the other.
Not built: IPv6 at a floating, translated or fixed address, and any test of the IPv6 route by the node itself.
