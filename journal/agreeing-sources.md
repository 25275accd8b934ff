# Most chain sources to credit, and one to defend

**Problem.** The node followed whichever source claimed the greatest height, and checked only a block's Merkle root. A tester, a model, showed
[eleven ways](bugs/liar.md) in which one source of three then cost money or stopped the node. Each source added for safety added a party that could steal.

## Which chain is logged

| Option | Verdict |
|---|---|
| Rank sources by verified work | Work is free on regtest and signet, and proves no validity. One miner's false block would still credit a deposit |
| Log the best chain, and gate each credit on an agreed height | Some twenty readers of the state would each need the gate, and one that was missed would lose money. It also stores a second tip, which level 3 cannot |
| Hand a disputed block to the others with `submitblock` | It tells a lagging majority from a liar, but is a new call that documented whitelists forbid |
| **Log only the agreed chain, and read each dissenter in memory** | Chosen. All that rests on the log is safe by construction, and nothing new is stored |

Each source's own thread keeps its hashes from the node's oldest block on, so the chain thread counts votes without a call, and a slow source delays nothing.
A body proves itself, so any source may bring it. The next is asked after half a second.

## What one source's blocks may do

| Question | Answer | Why |
|---|---|---|
| Pause the channel, or close it? | Close it, if the spend has our signature | Only the peer can have published that. A preimage and a penalty need a closed channel anyway |
| Broadcast our commitment at once? | Only once a further block lacks the close, and never if the close shows that our state is old | A peer and a source could otherwise show a close that they never send, and leave the HTLCs unenforced |
| Claim at the source's height? | Only with real work | Bids rise towards half the stake as a deadline nears, so a false height burns money. So would a claim on a close that is in no block, which is why that gets one bid |
| With which coins? | With real work, those of a copy of the state that has the source's blocks | The first design used the logged wallet. With one of two sources away, the commitment's child then held the only coin for good |
| On a network with free work? | A source counts as proven while no other can speak against it | With two sources a silent one must stop no forward, and forwarding at a stalled height is unsafe |

## What a block is asked to prove

- `getblockheader` is in no documented whitelist, and a pruned source lacks the block that began the period. So the exact retarget and the median time
  are checked only over headers that the instance has seen. A quarter of the difficulty is still real work.
- The tester advised refusing transactions of 64 bytes. They are valid, so any miner could then stop the node. Requiring a coinbase first closes the same hole.
- The lab's older blocks have witnesses and no commitment, and the fixtures need their hashes. Blocks at regtest's difficulty may lack one. The hash fixes that, so a source cannot strip it.
- The two-hour limit is left out, since a slow clock would hide the true chain.

## Returning from a false chain

Within 288 blocks it is a reorganisation, also to a shorter chain. Beyond that the node has no hashes, and its wallet is pruned. The tester advised a command that
rewinds it. An operator would have to guess the fork, and could aim it at another network. So the node goes back by itself to the last block of which the log
says anything, if most sources have that too. What it believed of older false blocks cannot be undone, so then it stays. Coins that came and went again after
that block, and were pruned, are booked a second time, with a sum of zero.

## What went wrong

- A source that went from behind to silent counted as an opponent for two seconds, and the height fell back. Silence is now timed from when it was last in sync, and a source never opposes its own blocks.
- Deadlines alone were not the whole of it: a standby passed on its best source's height, which would have made the active yield to one liar.

## Cost

A block is logged when the second source has it, not the first. With two sources and one away, nothing is credited, and a successor reads the other's blocks again.
In three seeds of the property test, the fees beside a liar were those of the honest run to the satoshi: 1,862, 1,627 and 2,049 sat.
