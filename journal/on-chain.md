# Enforcing channels on chain

## The problem

We own the channel state machine, so LDK's `ChannelMonitor` is not available to us, and whatever
replaces it must survive a takeover at any instant and a reorganisation at any step. The field reports
show what goes wrong: an upstream HTLC left open after a downstream close (CLN #4649, lnd #7683), and
one failed while its outgoing HTLC was live (lnd #7701).

## Plan again, or keep a state machine

| Option | What is stored | What a takeover or reorganisation needs |
|---|---|---|
| A resolver for each output | Each output's stage, and what was told to whom | A way back from every stage, and exactly-once messages between two threads |
| Plan again at each block | Confirmed spends, and our unconfirmed transactions | Nothing, or deleting the facts above a height |

We took the second, by argument and without building the first. A closed channel only ever gains
preimages, so the claims are a function of it, the spends and the height. Messages to the shards are
repeated after a takeover and are idempotent. The price is a plan for each closing channel at each
block, which needs no curve operation once its keys are derived (about 0.4 ms a channel, from the
log's timestamps on a loaded machine).

The rule was broken once, and a test caught it. The tip at which our commitment first went out was
kept in memory, so with a takeover at every block it always looked new and was never raised. It is
logged now.

HTLCs are not matched to outputs either. An outgoing HTLC is fulfilled if any spend shows its preimage,
and failed once the commitment and the spend of every output with its hash and expiry are 6 deep. That
one rule covers dust, HTLCs that missed the commitment, duplicate hashes and revoked commitments.

## Raising fees

`experiments/fee_bidding.py` compares four policies for a claim of 1,000,000 sat, when blocks need a
fixed multiple of an estimate of 2 sat/vB. The ceiling is half the stake. A cell is the fee over the
least that would have done, and the block that took it. It is a model, with no real fee history behind it.

| Blocks to the deadline, estimate too low by | estimate only | 25% a block | linear to the ceiling | geometric to the ceiling |
|---|---|---|---|---|
| 8, 1.1× | late | 1.1× in 2 | 130.6× in 2 | 1.8× in 2 |
| 8, 5× | late | late | 28.7× in 2 | 1.6× in 4 |
| 8, 30× | late | late | 4.8× in 2 | 1.1× in 6 |
| 8, 300× | late | late | 1.4× in 4 | late |
| 72, 1.1× | late | 1.1× in 2 | 13.7× in 2 | 1.0× in 2 |
| 72, 5× | late | 1.2× in 9 | 3.0× in 2 | 1.0× in 18 |
| 72, 30× | late | 1.2× in 17 | 1.4× in 4 | 1.0× in 36 |
| 72, 300× | late | 1.1× in 27 | 1.0× in 23 | 1.0× in 60 |

We took the geometric rise. Linear is never late, but pays 130 times too much for an estimate that was
10% short. A fixed 25% is as cheap and sooner with a far deadline, but is late in three of the four
short ones, and HTLC deadlines are short. Ours is late once, because a step is capped at 2×. Without
the cap, a claim that starts after its deadline and misses one block pays half its stake. Deadlines
leave room for that miss: the default gap of 80 blocks is twice the least.

With the real service, a commitment and then its HTLC-timeout each confirm within their 8 blocks when
the estimate is 30 times too low.

## Coins for anchors

Only confirmed coins pay for claims. Chaining on unconfirmed change would serve any number of claims
from one coin, but raising the first would evict all that hang on it. Instead change is split four ways
while coins are few: from one coin, 100 timeouts (25 transactions) confirmed in 4 blocks.

Timeouts go four to a transaction. A peer with the preimages can void a batch by claiming one output
a block, so a batch of 483 could be held past the incoming expiry. For the same reason a cheat's balance
is taken apart from its HTLC outputs.

BDK sees only confirmed transactions, and is rebuilt from them after a reorganisation. Reservations are
the inputs of our logged transactions, so a replacement frees and takes coins in one record.

## Following the chain

A block of 3,000 transactions took 13.8 ms with no channels and 12.8 ms with 50,000, fetching included,
on a loaded machine (`crates/chain/tests/chain/cost.rs`).

One round trip for each hash and each block looked harmless, and took over 60 s for 2,016 missed blocks
at a load of 170. Batches that double while blocks are small fixed it: the whole test file then took 15 s.

## 500 of 4,000 peers close in one block

Each closing channel has an HTLC pending, which its peer then claims on chain, and the others carry 400
payments a second. Six runs, on a loaded machine (load 100 to 130 on 32 cores):

| | Least | Most |
|---|---|---|
| All sweeps seen in the mempool after | 2.0 s | 3.2 s |
| Other payments, median wait at the payer | 46 ms | 118 ms |
| Other payments, worst wait | 0.22 s | 1.50 s |
| Other payments failed; satoshis unaccounted for | 0; 0 | 0; 0 |

The test first failed twice, waiting for a sweep. Our guess was a broadcast cut short by parking, which
then waited for the next block. That bug was real, and has its own test now, but it was not the cause.
A closing peer sends `error`, so the node broadcasts too, and in two later runs it won 12 and 5 of the 500
races. Its balance is then locked for 144 blocks, rightly. The test now expects either commitment.

## Other things that the tests found

- A child paid for its parent by weight, and Bitcoin Core bills whole virtual bytes. At a floor equal
  to the estimate, the package fell just short and was never accepted.
- A peer that cheats just after revoking may not be cheating yet. If the revocation died with the active,
  the commitment is unrevoked to us, and is rightly settled as an ordinary close.

## Not done

The node has never met a real bitcoind: none was to be had as a package. Funding transactions are not raised by
a child. [hostile-peers](hostile-peers.md) has what was later done about pinning.
