# An address that will not move

## The problem

A cloud's call to move an address can fail for hours in a real zone failure. 0.8.0 then forwarded nothing, with a quorum and two sound hosts: in `stuck-address.toml` its
[first forward](where-the-time-goes.md) came after 73 s, when the lab ended the fault.

## The design

| Question | Choice | Instead of |
|---|---|---|
| By which way | The active's own sockets, outside the tunnel, as for IPv6. Nothing new is stored, so it works at every level and beside 0.8.0 | Three more paths in the tunnel. Those connections would outlast a crash, but each relay needs a second address, and a 0.8.0 relay has none |
| When the old session ends | Once the peer has sent `init` on the new connection, and has not hung up 0.25 s later | Before the dial. A peer that refuses a second connection would then lose its first to a move that was only slow, and could not be reset |
| When our `init` leaves | Once that end has committed | With act three. The peer forgets its unsigned updates at `init`, and a successor could still carry the old session on from its notes |
| Who is sought before 9 s | Those with most HTLCs: 16, or 1% of the peers | All that have an HTLC: see below |
| The way back | The renewal that new features use: one peer a second for each worker, at rest | Ending them all at once, which is a second outage |
| The hosts' addresses in the announcement | They take calls only while the address is stuck, so they can be announced always | Announcing them in the emergency. Gossip takes minutes |

A peer that sent no `init` until it had ours would never connect this way. BOLT 1 has both send it first.

## Measurements

One machine of 32 AMD EPYC cores ran three workloads side by side, each on 10 or 11 cores, at `cca74708`. Its host withheld about 4% of the time. Times are in seconds, at p50 / p99.
The variants were switched in one build, and ran in turn. No payment failed in any run.

| `stuck-address.toml` | First forward | The sample of channels |
|---|---|---|
| As built, three runs | 3.95, 3.94, 3.93 | 21.8 / 26.9, 21.9 / 26.8, 22.0 / 27.4 |
| All peers with HTLCs from 3 s, one run | 3.98 | 21.9 / **49.8** |
| Target | 5 | 28 / 32 |

The sample waits for the routers, which refuse a second connection until their timeout of 25 s.

| `zones-slow-move.toml`, where the move takes 8 s | The sample of channels | Connections ended |
|---|---|---|
| No such dials | 9.97 / 11.5, 10.24 / 11.6, 9.97 / 11.2 | 0, 0, 0 |
| As built | 10.38 / 11.9, 10.31 / 12.0, 10.71 / 13.1 | 12, 6, 8 |
| All peers with HTLCs from 3 s | 9.92 / 11.5, 9.99 / 11.2 | **238, 237** |
| Target | 9 / 11 | 65 |

**The two do conflict.** Seeking all peers with HTLCs ends 7% of the connections for a move that was only slow, and forwards no sooner if it is stuck. So the first stage is bounded.

**Every variant misses that file's times,** and as built it was 0.1 to 0.7 s slower at p50 than its neighbour with no such dials. That is not traced. The unbounded variant dials far more and shows no such cost,
but it ran last, beside less other work. A first forward after 4 s in place of none is worth that much.

The 49.8 was not traced either. By reading, one dial that failed otherwise after forty refusals inherited their count, and so waited up to 30 s. Refusals are now counted apart. The figures predate that.

## What is left

- A peer that refuses a second connection is away until its own timeout, since no packet from the stuck address can reach it.
- A takeover while the address is stuck ends these connections, and the successor waits its own 3 s.
