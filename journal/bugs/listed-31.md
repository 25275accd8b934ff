# listed 31: no move of 204 channels had passed whole

Rank 2. No bug of the node's was found. Of two earlier runs, one stalled with a peer, and one ran out of blocks during the recovery.

A model ran the trial `moving` again, once each, on a busy machine:

| Database | Channels | Offline | Outcome |
|---|---|---|---|
| bbolt | 204 | 16 s | Every step passed. Four of 918 payments failed across eight takeovers, which the trial allows, and were not traced. The recovery swept 46,078,396 sat from 173 channels, [slowly](listed-34.md) |
| etcd | 24 | 19 s | It passed. The old copy and the recovery do not run with that database and size |
