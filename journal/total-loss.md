# Recovery after a total loss

## The problem

With the store gone, any backup of it holds revoked commitments. The only safe way out is for peers to
broadcast their own latest ones. We then need each channel's key index, which is random so that a
restored node can never reuse one, and so cannot be found from the seed.

## Who keeps the list

| Option | Verdict |
|---|---|
| A `backup` command on a timer | A channel opened since the last run is lost, and an operator must remember to set it up. |
| The active, by asking its shards | Work that grows with the channels, on the threads that forward. |
| Each standby, from the records that it applies | Chosen. It sees only committed channels, and costs a payment nothing. |

The list only grows. Mirroring the store would let an emptied store erase the one file that survives it.
The active's own copy is as old as its takeover, so recovery accepts several copies and merges them.

Each entry holds the channel's fixed terms and not just its key. That lets recovery check the seed
against the entry, and also sweep a commitment of our own that was confirmed before the loss.

## Why it keeps no state

The sweeper derives everything from the list and the blocks, so a crash or a reorganisation needs only
another scan. The price is reading the chain from the oldest channel's funding, which on a long chain
takes hours. Pending HTLCs are given up: their scripts need state that is gone.
