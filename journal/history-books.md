# Books and closes that do not grow on the node

## The balance

Every question to the books replayed every booking, and kept them all in memory for that. A balance could not simply be summed, because four
kinds of entry mean nothing alone.

| Entry | Why | Now |
|---|---|---|
| A block left the chain | It gave only the height | At level 2 it carries the reversal ([desk 1](bugs/desk-1.md)). For older ones, a fold looks the block up |
| A credit | A stranded HTLC voids it, in either order | A fold looks up the other. A credit that is folded already gets a line that cancels it |
| The opening | All before it is void | Its sum in the index replaces what came before, where others add |
| A payment | It is a rebalance if the node has a circular invoice with its hash | Looked up for the period's lines only |

So a fold writes plain lines, the index holds their sums, and the manifest alone gives the balance. A query runs the same code over the segments that are not folded.

| Option | Why not, or why |
|---|---|
| The balance in the history's image, as first planned | Sealing would have to resolve those four entries under the lock that forwarding needs, and level 1's segments have no sum anyway |
| A table of days, beside the ledger | The balance would come from two tables, and the opening would have to cut both |
| **One table, with a row of fees for each segment and day** | Chosen. That is 2,200 small rows a day at full rate. Single forwards are read only where a period ends inside a segment |

A lost block of a run leaves its exact sum, since its parent has it. A lost segment or manifest does not, so the write-off books the difference, and another fault in the books would be booked away with it.

A fold never reads a run that is written off, even the part that it could: two hosts with different damage would make different files.

The random comparison of folded with unfolded books found one fault: the opening also voided the hashes of earlier rebalances.

## Closed channels

| What kept something for each | Now |
|---|---|
| The chain's state. 500,000 closes of the largest size made each checkpoint 92.5 MB | A close moves to the history once its channel is forgotten. The checkpoint is then as large as before any close |
| `PendingChannels`, which copied that map | It asks for its own channels |
| `channels.json`, which each host held in memory and rewrote at each opening | A channel leaves it once the history has its close |
| The wallet, which used a new address at each block that paid it | [500 take turns](bugs/addresses-slow-a-takeover.md) |

The shards already dropped a channel, its gossip and its last peer.

The plan logged a close in the record that forgets its channel. One step at each turn of the chain service does both that and the backlog of level 1, 1,000 at a time.

The list could have dropped whatever the state lacks, but a store that has lost its data would then empty it. It could have watched for the entry,
but a host that was down never sees that. So each host reads the final closes once an hour.

**What remains.** A channel that was never funded has no close, and stays in `channels.json`. `ClosedChannels` has no pages, so its answer takes memory for every close while it is made.
