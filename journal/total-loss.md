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
takes hours.

## Using an old copy of the data

The list gives no penalty and no HTLC. Any copy of a host's data has the secrets and scripts up to its own time, and also commitments of ours
that must never be broadcast.

| Option | Verdict |
|---|---|
| Start a node on the copy, with a switch that forbids closes | Every path that signs or broadcasts would have to honour the switch, and the store would write to the copy |
| Run the chain service on it | It broadcasts our commitment for a channel that the copy shows as force-closed, and raises it with a wallet that is stale too |
| Replay the copy in memory, and plan claims only for a channel whose funding output a block has spent | Chosen. It uses the node's own planner and bids, and nothing in it asks for a commitment to send |

- raft-engine repairs and extends the files that it opens, so it gets a scratch copy of the log. The image and the history are read in place.
- Entries that may not have committed are replayed too. A revocation in one was really received, and nothing is signed from the result.
- A copy of a running host can have an image and a log that do not meet. The image alone is then a whole, older state.
- An unusable copy was refused at first. It now stops no other, since a cheat's delay runs meanwhile, and a better copy can be given to a second run.
- The history is read on a thread of its own, so the penalty on the peer's balance does not wait for it.
- Claims pay their fees out of what they take, so that no wallet is needed. That leaves out HTLCs on a commitment of our own.
