# Claims under attack

## The problem

An audit wrote tests in which a peer, under default settings, made 0.3.0 miss an HTLC's deadline. Four causes lay
behind them:

| Cause | Seen as |
|---|---|
| The bid was worked out from our commitment alone | With 1,400,000 sat at stake on the peer's heavier one, it stopped at 10,758 sat |
| Rival commitments were guessed, and only the unrevoked ones | A revoked one pinned ours for 82 blocks. One that a reorganisation took out was never raised |
| Coins went to the earliest deadline, whatever the claim could pay | Claims of 2,000 sat held every coin, and a timeout of 1,500,000 was never sent |
| Change was split four ways while there were under 16 coins of any size | After 15 dust deposits, 172 of 480 HTLCs were late |

Reading for the same kinds found three more, each now a test: 150 small HTLCs in one batch held down the bid of a
large one; a pin on one output kept the other three of its batch out; and a peer that voided a batch sent its bid
back to the estimate.

## Raising the peer's commitment

| Option | Outcome |
|---|---|
| Sign each bid again for the peer's unrevoked commitments ([hostile-peers](hostile-peers.md)) | Removed. It cannot know a revoked one, and it paid for our commitment's weight, not the rival's |
| Ask the mempool who spends the funding output, and make that the parent | Chosen. One path serves ours, theirs, a revoked one and a reorganised one |

A commitment from before we had a balance has no anchor of ours. Its `to_local` output has no delay on the revocation
branch, so the penalty is the child.

The same question to the mempool shows when a transaction of ours has gone. Comparing two looks is not enough,
because a replacement cycle can fit between a broadcast and the next look. So a broadcast that was accepted counts as a look.

## Who gets a coin

Ordering by deadline lets worthless claims go first. Ordering by worth alone lets a large claim with a far deadline
sit on the only coin while it creeps up from a wrong estimate. We order by whether the claim can pay the estimate, then
by the deadline in steps of 8 blocks, then by the highest rate that it can pay. Both rejected orders were judged on paper.
At most 3,000,000 weight units of claims are bid for at a time, so that they do not outbid each other, and while others
wait each urgent bid doubles for every block that it misses.

A timeout used to pay twice the estimate whatever its value, to spare the incoming channel. At 100 sat/vB that is
53,000 sat for an HTLC of 1,000, and a peer can make 483 a channel. Incoming HTLCs are now failed early, so the rule is gone.

The child of a commitment that is in the mempool can take no other claim's coin (BIP 125, rule 2). The simulated chain
did not know that rule. Letting a commitment that is not in the mempool take one, as a package, was tried: in one run of the flood
no commitment confirmed for four blocks, probably because the package was refused. So any commitment now replaces the holder with a plain
split, at the cost of one block.

A claim first took the largest coin of any less urgent one. The largest coins belong to the next most urgent claims, so each
victim took the next one's coin and started again from the estimate. With 2,048 claims out, 134 confirmed in two blocks. It now takes
the coin of the last in line, and a victim keeps its bid within that pass.

## How many coins

Timeouts on our commitment share a transaction only if they share an expiry, so 25,000 HTLCs can need as many
transactions. Keeping that many coins ready would make each too small. Chaining on unconfirmed change was rejected
[before](on-chain.md). Splitting by demand, up to 100 ways, reaches 2,048 coins from one in two confirmations, for 31 vB a coin.

500 channels of 50 HTLCs each, in a spike to 100 sat/vB with half of each block free and one takeover, on a machine at a load of 100 to 250:

| Test | Estimate | HTLCs worth claiming | Last one confirmed after | Reserve | Spent of it |
|---|---|---|---|---|---|
| The cluster against LDK peers | Right | 25,000 | 14 blocks | 32.9 BTC | 8.4 BTC |
| The service alone, from two coins | Half of what blocks need | 22,500 | 23 blocks | 14.9 BTC | 6.6 BTC |

Each row is one run. The first is from before the changes to taking coins above. The second logged 36 MB and left 11 MB of state.
The first design took 28 blocks and 7.1 BTC there. Doubling each bid while other claims wait brought its first HTLC from block 10
to block 8, but by itself it ran into the chain of victims described above.

## The reserve

It is the cost of closing every channel that has an HTLC, at 200 sat/vB, with each HTLC counted at no more than its
value so that tiny ones cannot block withdrawals. It counts incoming HTLCs too, although a forward needs both of its
sides on chain only if both peers fail. The rate is a judgement: a spike to 100 sat/vB and one doubling too many.

## Wrong guesses

- `recover close-all` was thought to miscount fees. It counted every spend of a balance as its own, also those that the
  node had swept to its wallet before the store was lost.
- A test of fees failed one run in six under load, and looked like overbidding. Its audit found the mempool empty
  before the timeout had arrived, and mined 30 blocks, after which the late claim rightly doubled.

## Not done

The wallet's transactions are never pruned from the log, only stripped of their witnesses. BDK would take an output for unspent
once its spender was dropped, so pruning needs a wallet that is kept as coins. Nothing here has met a real bitcoind.
