# Takeovers in a routed network

**Unless stated, a figure is from a machine of 32 cores at a load average of 50 to 140,** on Linux 7.3. Counts can be trusted; times compare
designs roughly. The trials are in [`experiments/zones`](../experiments/zones).

## The problem

Resuming connections needs the floating address, which needs ARP. Without it every takeover ends every connection, and a peer that
cannot be dialled returns when it likes. At a tenth of full size, one run each. With 30 samples, p99 is the slowest channel.

| Workload | Fault | Added wait, p50 / p99 | Connections ended |
|---|---|---|---|
| Routed, a move of 1 s | Two zone losses | 2.18 / 59.6 s; 0.88 / 39.4 s | All |
| Behind a proxy | A crash, a handover, a pause | 0.51 / 49.3 s; 0.64 / 38.8 s; 0.80 / 59.4 s | All |

An earlier review had 27 s at the median. The likely difference is that here the address arrives at a host whose kernel resets old connections, which frees
the peers that refuse a second one.

## Which means there are

| | The kernel that the tests run on | Debian's cloud kernels, 6.1 and 6.12 | Authenticates |
|---|---|---|---|
| WireGuard, IPsec (ESP), MACsec | No | Modules | Yes |
| GRE, IPIP, FOU, Geneve, IPVS | No | Modules | No |
| VXLAN; NAT, `fwd` and `dup` in nftables; BPF in tc | Yes | Modules | No |
| TUN | Yes | A module | As we write it |

That is from the kernels' configurations. Other vendors' were not looked at. No kernel means that authenticates could be tried, or could be tested in CI.
BPF was not tried: it needs another capability, and a cipher of our own in BPF.
In a user namespace, where the tests must also work, the kernel refused nftables' rules that rewrite addresses without state. So VXLAN was tried only with
the routed address itself on the active, and **no trial moved an address that the network translates**.

| Entry on one host, active on another | DNAT and masquerade | VXLAN | **TUN and AES-GCM, in user space** |
|---|---|---|---|
| An echo of 1,000 bytes, p50 in µs, three runs in turn. Direct: 31 | 38, 37, 56 | 42, 42, 60 | 99, 73, 100 |
| The same at p99. Direct: 76 to 102 | 120, 90, 150 | 98, 120, 207 | 2,876, 478, 272 |
| The active freezes for 250 ms, and all peers speak within 2 s: kept of 300 | Not tried | 274, 285, 291 | **300, 300, 300** |
| The same at a host's own address, and behind haproxy 2.6 | | | 300 in three runs of each |
| The address moves to another entry: kept of 3 | 0 | 3 | 3 |
| A host firewall that forwards nothing, as is usual | No connection | No connection | Works, the move too |
| Needs `ip_forward` | Yes | Yes | No |
| The active sees the peer's address | No | Yes | Yes |
| Who can inject packets | Anyone who reaches the port | The same | Holders of the seed |
| A superseded instance is dropped | When its rule is changed | When its rule is changed | At its lease's end, with no message |

## The choice

**A relay in each host's parent, and a tunnel that ends inside the instance, both in user space.** We had expected to leave the passing to the kernel, so that it outlives
an instance. The parent outlives one too. And at the active's end, outliving it is the harm: a frozen instance's kernel acknowledges input that nobody logs, and each such
connection is lost. Behind a TUN device that kernel gets nothing.

It costs 11 to 21 µs of CPU for each packet at each end, and two more wake-ups, which a busy host shows at p99. At 40 payments a second the real node used
5.5 to 6.0 ms an attempt, against 4.9 ms on one segment, and that includes two loops of the trial that poll. Batching, and a short cut where the entry is the active's own host, were not tried.

`crates/transport/src/tunnel` is that design:

- **Sockets have an inner address,** the same on every host, so `TCP_REPAIR` works as it does today. The active translates, and the relay knows no connections.
  A network that translates only changes the address at which the relay listens.
- **The relay uses raw sockets** and a listener that drops everything. The trial steered packets with `dup` in nftables. But a flush of the rules would then have the
  kernel reset every peer, and a saved ruleset that names a device does not load at boot. The trial's dropped packets also never reached the connection tracker, so a firewall
  that drops invalid output let nobody connect. Raw sockets get merged segments with unfinished checksums, so the relay splits them and none is verified. BOLT 8 catches a damaged one.
- **Each instance has [a key for each relay](zones-entry.md#keys)** while still a standby. There is no handshake to wait for.
- **Each outgoing packet carries a permit:** the lease's deadline, on the relay's clock. The trial fenced by the highest epoch alone, which is not enough. A relay that
  was frozen, or that the successor cannot reach, would pass old packets on. Epochs still bar an instance whose clock has stood still. A lease that is released early
  has its [permits recalled](zones-entry.md#a-lease-that-is-released-early) first.
- **The MTU is 1,280.** With 1,444 or 1,450 on a path of 1,460 that drops fragments, small messages passed and no HTLC did, for VXLAN too.
- **A tracker that picks up nothing in mid-stream** (`nf_conntrack_tcp_loose = 0`) needs the port untracked. With that, a move kept 3 of 3.
  By its documents, [AWS](https://docs.aws.amazon.com/AWSEC2/latest/UserGuide/security-group-connection-tracking.html) leaves flows untracked that are open to all both ways, and Google Cloud's pass-through
  balancer keeps connections on a dead host unless it is set to `NEVER_PERSIST`. Neither was run.

Not built: a parent that ends TCP itself and relays the stream. Its connections would die with its host, which is the main case.

## Back-off while the address is dark

300 Linux sockets behind a stateful firewall each send once in the first second. Cells are seconds from the end of the dark until the answer, p50 / p99, by round trip. One run each.

| Dark | Who sent | Prompt | 30 ms | 120 ms | 450 ms |
|---|---|---|---|---|---|
| 1.25 s | Peers | None | 0.27 / 0.94 | 0.32 / 0.71 | 0.65 / 0.94 |
| | | 7 ICMP errors (RFC 6069) | 0.06 / 0.23 | 0.19 / 0.38 | 0.67 / 0.92 |
| 8.25 s | Peers | None | 0.50 / 7.42 | 3.15 / 3.67 | 4.50 / 5.02 |
| | | 3 duplicate ACKs | 0.44 / 7.60 | 3.35 / 3.86 | 4.70 / 4.96 |
| | | Closing and opening the window | 0.52 / 7.42 | 3.16 / 3.68 | 4.52 / 5.03 |
| | | 3 ICMP errors, as today | 0.68 / 0.93 | 0.19 / 0.19 | 0.70 / 0.70 |
| | | **7 ICMP errors** | 0.05 / 0.06 | 0.21 / 0.21 | 0.71 / 0.72 |
| 8.25 s | The node, one way | None | 7.85 / 7.85 | 3.55 / 3.80 | 4.99 / 5.25 |
| | | **7 ICMP errors to our own kernel** | 0.13 / 0.13 | 0.07 / 0.07 | 0.24 / 0.25 |

Only ICMP helps, so the network must let it out. The last rows matter when a standby that is the entry is lost: there is no takeover, and our own sockets back off.

## The real node behind the tunnel

A first trial joined the tunnel to the floating address's code: `experiments/zones/node.patch`, in commit 2b1bbd6. A tenth of full size unless noted.

| Case | Added wait, p50 / p99 | Connections ended | Target |
|---|---|---|---|
| Zone loss, a move of 1 s | 1.61 / 5.2; 1.84 / 5.1 | 9 and 8 of 325 | 1.7 / 3, and 2% |
| Again, with Reno at the peers | 1.62 / 5.7; 1.59 / 2.5 | 4 and 2 of 325 | |
| The same at three tenths | 1.60 / 2.6; 1.57 / 3.4 | 12 and 6 of 975 | |
| Zone loss, a move of 8 s | 8.92 / 11.1; 8.84 / 10.2 | 3 and 11 | 9 / 11 |
| Proxy: a crash, a handover | 0.42 / 3.7; 0.25 / 3.5 | 3 and 0 | 1 / 2.5 |
| Proxy: a pause of the entry's host | **3.77 / 52** | **All** | 1 / 2.5 |
| Zone loss on one segment, without the patch | 0.52 / 1.6; 0.49 / 1.6 | 11 and 4 | |

So the median is within reach and **the tail is not met**. No payment failed. These runs say nothing of `superseded_messages`: the lab takes a packet for the instance's on the host that
sent it, and so counted thousands of the active's relayed packets.

- **The pause.** The patch gave an entry 60 ms to answer, and then withdrew it. The proxy duly cut all its connections. Never withdraw an entry that still has connections.
- **Half of all connections ended** in the first runs. The probes' raw socket was unbound, so routing rules did not see their source, and they missed the tunnel.
- **The tail is not explained.** The tunnel logged no drop in two handovers. A handover on one segment showed 2.1 s beside the tunnel's 2.6 s, and killing a standby, with no takeover,
  shows 1.4 s. We guessed BBR at the peers, and Reno changed nothing. Several slow channels are 3 s late, which may be the first timeout of a restored socket that knows no round trip.

## Connections behind the tunnel, as built

[Release timings](release-timings.md) has the final runs. These are earlier ones at full size, on an idle machine of 32 cores, three at a time, with one part switched off in each.
A run had five losses of the active's zone with a move of 1 s, and wallets that redial in 5 s. Cells are the range over its faults.

| Build | Added wait, p50 | p99 | Kept |
|---|---|---|---|
| With all of the parts below, two runs | 1.48 to 1.61 | 2.21 to 2.95 | |
| Trials in any order, where the busiest and then the farthest went first, paced | 1.50 to 1.54 | 2.32 to 2.82 | The order gained nothing, and is gone |
| No early verdict when a peer retransmits from beyond the log | 1.50 to 1.55 | 2.21 to 2.83 | Gone. Such a peer ignores our ICMP, which quotes bytes that it has let go |
| No ICMP to far peers ahead of their trial | 1.51 to 1.57 | 2.33 to 3.11 | Gone |
| ICMP to every peer ahead of its trial, two runs | 1.51 to 1.75 | 2.11 to 3.97 | No |
| Our packets are dropped in the dark | 1.48 to 1.58 | 2.14 to 2.87 | See below |

Commit 4f2afc8 has the parts that are gone. When a standby is the entry and is lost, with one run each:

| Build | A move of 1 s | Of 8 s |
|---|---|---|
| As built | 1.53 / 2.37 | 8.7 / **16.3** |
| No ICMP to peers when packets pass again | 1.93 / 2.67 | |
| Our packets are dropped in the dark | 1.49 / 2.45 | 8.69 / 16.65 |

- **Keeping our packets has shown no gain.** It stays because parking and a change of relay would otherwise lose segments of resumed sockets, which know no round trip.
- **The 16 s** were one or two busy peers that sat out their back-off, because they had [missed an ACK as the dark began](bugs/ack-lost-in-the-dark.md).
- **The first trial's tail was not traced to one cause.** With 30 samples its p99 was the slowest channel, on a loaded machine. It also drew each dial's port blindly, and so
  sometimes dialled on the ports of a connection that the peer still held. That is mended, and was not measured alone.
- **What is left of the tail** is peers 450 ms away, and the 1% of connections that are not at rest. A hub whose input was acknowledged and never logged is reset about 0.4 s after the others.
  Four such samples of 300 miss the target: 4 of the 40 faults above passed 3 s, so the margin is thin.
- **A move of 8 s meets its median by under 0.06 s.** Beside two other runs it took 9.16 s. Tunnel and relay each used about 0.25 ms of one thread for a payment on the loaded machine, so they may be the limit. More threads were not tried.
- **Peers that call all three hosts at once lost every connection,** since they kept the first and we the last. After the first repair, one set-up at full size still timed out, for a reason not found. The window for such calls is now wider, and none of seven has since.
- **The lab attributes packets by TTL,** and does not open datagrams, since those to a host's own relay never cross the switch. A frozen host drops its packets, so only a frozen parent shows a missing permit check.
- With translation, a host that boots before the address has left it probably resets the peers that speak before its relay runs. A test with such timing lost connections.

## The plan

Piece 1 fixes the settings' names first. The others can then go side by side.

| | Piece | Where | Done when |
|---|---|---|---|
| 1 | **Settings and the parent.** Built: [where packets enter](zones-entry.md) | | Done |
| 2 | **Connections behind the tunnel.** Built. A slow move with no takeover is still to be timed again on an idle machine | `endpoint/entries.rs` | 11 s at p99 |
| 3 | **Where packets enter.** Built, in `crates/entry` | | Done |
| 4 | **Proof of fencing.** Built, in the model, the simulation and the lab | | Done |
| 5 | **[Health by progress](health-by-progress.md)** is built. It narrows the three older bugs, and ends none whole | `succession`, `node/health` | Large packets lost, fence 3, votes 1 and votes 4 |
| 6 | **Hosts by name,** and more names in the certificate. Keep the last good address; certificates alone admit a host | `config`, `mesh`, `kv`, `store` | A silent or wrong name server stops nothing |
| 7 | **The cloud page,** its recipes and `picket entry check` are built, with [these gaps](zones-entry.md#what-is-missing). [Real peers](../docs/internals/interop.md#in-mid-exchange) have been run | `lab/interop` | 100 takeovers close no channel |

The entry could be kept away from the active, so that losing the active's host needed no move. That only gives the same outage to the loss of a standby, so it is not planned.
IPv6 and Tor connections stay outside the tunnel, and reconnect.
