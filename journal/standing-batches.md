# Standing batches

When may a claim that is out take in further outputs?

## Problem

A replacement must pay for all that it evicts, and 1 sat/vB more on its own size. Batches were planned afresh at each review, so each preimage replaced its batch, and the cost grew with the square of
their number: [143 sat/vB for 120 HTLCs](bugs/claims-1.md), at an estimate of 2.

## Options

The tester ran the first, and the last is what was built. The rest is arithmetic.

| Option | Fee | Why not |
|---|---|---|
| A tester's patch: a batch takes new outputs once a block, unless its deadline is within 8 | The estimate, far from the deadline | Still quadratic within those 8 blocks, on either commitment |
| A transaction for each preimage | 1.4 times the size, or 1.7 on our commitment | Each needs a coin on ours. A later merge could evict over 100, which no mempool allows |
| Join whenever the batch would double | 8 sat/vB more at most | Up to half the outputs wait, also in the last block |
| Wait some seconds for further preimages | | The payer chooses the gaps |
| **Batches stand, and never merge** | See below | |

## Decision

The enforcer groups outputs by the attempt that spends them, so nothing reshuffles a batch that is out. The bidder places the new ones:

1. They join a batch of their kind that is about to be replaced anyway, as every claim with a deadline is at a new block.
2. If it was bid at this tip, they wait for the next.
3. Within 4 blocks of their deadline they get their own transaction at once.
4. If that needs a coin and the wallet has none to spare, they join once the replacement costs less than waiting risks. That is all of their value in the last block, and a sixteenth as much for each block to spare.

Sweeps never join, since no block raises them. A coin of a batch that was bid at this tip goes only to a claim within 4 blocks of its deadline.

Case 4 first joined at once, and so was still quadratic. For 120 HTLCs of 150,000 sat that come one by one, with one coin and an estimate of 2:

| Blocks left | Joining at once, sat/vB | Now |
|---|---|---|
| 4 | 135 | 3 |
| 3 | Not run | 13 |
| 2 | Not run | 96 |
| 1 | Not run | 135 |

We expected 5 for three blocks. But a replacement must also have a higher rate, so each adds 1 sat/vB to all that joins later, and the cost goes with their number.

In the last block, any rule that waits gives up a whole HTLC to save a replacement. Ending that needs a feature: claims that spend each other's unconfirmed change, or zero-fee commitments with a wallet of many coins.
A payee cannot choose that moment: its own HTLC expires 40 blocks or more earlier, and is timed out on chain.

## The property test

It runs the scanner, the enforcer and the bidder against the simulated chain, a step at a time. A seed chooses whose commitment it is, 5 to 230 HTLCs, one coin or 400, the deadline, how wrong the
estimate is, and the order of preimages, reviews, commits, blocks and takeovers. A block may overtake a broadcast that it would have left out.

| Case | Mean rate that it allows | Confirmed by |
|---|---|---|
| The estimate is right | 102% of it | The second block, or the first within 4 of the deadline |
| Blocks need 2 or 5 times the estimate | Twice what they need | The expiry, and a block for each doubling |
| One coin, on our commitment | Twice, but for case 4 | 8 blocks after the expiry or the last preimage |

**Wrong guess.** That standing batches were the whole fix. Runs with one coin and a right estimate paid 140%, because batches took the coin from each other.

**A bound that was too tight.** One seed in the first 404 confirmed a block late. Its takeover had lost a bid that had not committed, so the successor made it again. The test now counts such blocks.
