# The floating address, and hosts that are cut off

Peers that refuse a second connection lock a successor out after a silent host loss. All figures are
single runs at 4,000 channels on a machine with a load average near 100, where the lab called its own
runs invalid for starting payments late. They compare designs; they are not results.

## With and without

`refusing-peers.toml`, power loss of the active's host. Refusing peers notice silence after 60 s.

| | First forward | Sampled channels back, p50 / p99, with no allowance |
|---|---|---|
| Floating address | 1.0 s | 1.4 / 4.1 s (the tail is undialable peers' own redial) |
| None, host back after 8 s | 6.4 s | 15.7 / 17.4 s |
| None, host away for 85 s | 7.0 s | 68 / 76 s |

No payment was failed by the node in any of them. We expected the second row to match the third. The
likely reason is that the returned host resets each old connection at the peer's next retransmission.

## Resetting in the order of the dials

At first one thread sent all the ACKs, oldest connection first. Alone it reset 4,001 connections in
77 ms, so we assumed that it would stay ahead of the dials. It did not, with all workers dialling
beside it. Now a worker sends a peer's ACK just before dialling it, and the thread covers the rest.

| Two takeovers a run, two runs | Dials refused after the handshake |
|---|---|
| One thread (commit 6272496) | 3,867 and 3,127 |
| Also before each dial | 0 and 53 |

The first forward did not move beyond the noise (0.89 to 1.09 s against 0.78 to 1.13 s), because
refused dials are repeated after 20 ms.

## Choices

- **The address is on a TUN device that never comes up.** An address on the real interface would
  outlive a killed process. Linux answers ARP for it on the real interface all the same.
- **Connections are logged before the peer is known.** A caller regards the handshake as complete on
  act two, before act three tells us who it is. So strangers can cause small log writes, at a rate
  that the limit on handshakes bounds.
- **Parking waits at most 5 ms for the address to go.** Removing it takes a kernel lock that other
  programs can hold for long, and parking runs against the kernel timer.

## A cost that remains

With a floating address, the next epoch after a crash came 172 to 228 ms after the kill, against 35 to
78 ms without (`crash.toml` scaled to 5%, three crashes each, side by side). The likely cause is that
the parent releases the lease only after reaping its child, and the kernel waits for RCU grace periods
while it removes the device and the packet socket. Not yet confirmed or fixed. Closing the packet
socket between announcements is the first thing to try.

## Reach

An active that is cut off should hand over, but an outage that all hosts share must not pass the lease
round. Each host tries the same 16 peers, so a sample of dead peers cannot favour one host. A standby
gives up its claim after one failed round and regains it after three; the active does the opposite.

We considered the chain service's own view of freshness as the active's signal. A standby has no such
view, so a lagging source would look fine to it and the lease would circle. So both began with a bare connect,
and a source that accepted but did not answer caused no handover. A standby now also makes one read-only
call, and applies the same test to its answer as the active does to its polls.
