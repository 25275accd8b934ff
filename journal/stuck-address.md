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

MEASURED

## What is left

- A peer that refuses a second connection is away until its own timeout, since no packet from the stuck address can reach it.
- A takeover while the address is stuck ends these connections, and the successor waits its own 3 s.
