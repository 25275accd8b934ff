# The LDK hub

## The problem

Picket has its own channel state machine because early trials said that LDK's `ChannelManager` would be
slow to save and slow to take over. Those trials had no sockets and no store. `lab/hub` builds that
design on Picket's log and transport, so that both run the same workloads.

A manager one forward behind its monitors force-closes channels. So each *turn* handles all waiting
input, writes the whole manager, and commits it with the turn's monitor updates as one record. The
turn's messages wait for that commit.

## What was done to make it fast

| Cost | Measure |
|---|---|
| The manager is 13.6 MB at 4,000 channels | Only the chunks that changed are logged. Cutting and committing overlap the next turn. |
| `PeerManager` works on every peer in every turn | Picket's transport, on four threads of its own |
| Signatures | Different peers' messages are handled in parallel. Forwarding and the signing that follows stay on one thread, inside LDK. |
| Loading | Standbys keep monitors live and signers derived. Dialling starts before the manager is read. |
| Checkpoints | 32 monitors a turn, and none for 20 s after a takeover |

It is also spared work that Picket does: its monitors see no blocks, its manager sees almost none, and
it trusts funders, checks no `node_announcement` and keeps no ledger.

## Figures

All at 4,000 channels, one run each, on 32 cores with a load average of 40 to 140 from other work.
They show the shape and overstate the times.

| Attempts a second (`capacity.toml`'s mix) | Through the node, p50 / p99 | CPU an attempt | Stored an attempt |
|---|---|---|---|
| 50 | 102 / 273 ms | 29 ms | 119 KB |
| 200 | 156 / 601 ms | 9.9 ms | 75 KB |

No rate held at p99 ≤ 250 ms on that machine. Writing the manager takes 25 to 50 ms of every turn
whatever the rate, and a payment that waits for its outgoing channel spans several turns. The run at 200
predates the fix to large reads in [the peers](lab-peers.md).

A silent host loss (`host-loss.toml`'s first fault, at 100 a second unless noted):

| Reconnecting | First forward | 99% of channels |
|---|---|---|
| All in parallel (at 400 a second) | 23.6 s | never, before the next fault |
| One by one, 400 a turn | 14.5 s | 17.3 s |
| All in the first turn, then 50 ms a turn | 4.5 s | 17.2 s |
| The same, with no checkpoint meanwhile (kept) | 4.8 s | 13.6 s |

In the last run the lease took 0.56 s, reading the manager 0.58 s, and connecting the dialable peers 1.2 s.
The last two rows differ by no more than the machine's noise. The hub failed 66 payments, because LDK
fails a forward whose next peer is not connected; it lost none.

## Wrong guesses

- We blamed lock contention for the first row and spread the connections over turns. The cause was
  another: `peer_connected` lists every *live* channel, so a connection costs 0.5 ms while none is live
  and 8 ms once all are. All must be connected before any `channel_reestablish` is handled. Peers that
  cannot be dialled come later and pay the full price, which is what the last column shows.
- The hub crashed in set-up with "our RNG is busted". LDK draws channel aliases from blocks over a month
  old, and a young chain leaves it 2,500. The hub now mines to height 4,500 first.

## Not tried

Holding forwards after a takeover until peers are back would trade failed payments for a later first
forward. A patched LDK could drop the work in `peer_connected`, but not the whole-manager write.
