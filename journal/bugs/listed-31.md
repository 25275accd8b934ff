# listed 31: no move of 204 channels had passed whole

Rank 2. No bug of the node's was found. Of two earlier runs, one stalled with a peer, and one ran out of blocks during the recovery.

A model ran the trial `moving` again, once each, on a busy machine:

| Database | Channels | Offline | Outcome |
|---|---|---|---|
| bbolt | 204 | 16 s | Every step passed. Four of 918 payments failed across eight takeovers, which the trial allows. See below. The recovery swept 46,078,396 sat from 173 channels, [slowly](listed-34.md) |
| etcd | 24 | 19 s | It passed. The old copy and the recovery do not run with that database and size |

**The failed payments** were traced in a later run with 204 channels and twelve takeovers, where 6 of 1,069 failed. The node refused none. Each payer's connection had just been [reset](core-15.md).
Four LNDs gave up with no attempt, for "insufficient balance". Two Core Lightnings failed their own HTLC with "Outgoing subdaemon died", and then found all their channels disabled.
