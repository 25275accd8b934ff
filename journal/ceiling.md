# The ceiling on mainnet

## The problem

Picket has had no audit and no time on a public network, so mainnet was refused. A refusal also means that it never gets that time. We wanted a limit on what a bug can cost, which could never itself cost money.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What counts | What the node owns | Capacity: one peer's large channel would shut out all others, though forwards through it leave our total as it is |
| Who counts | A thread, each second, and only if there is a ceiling. The shards share its result | The books' audit, which is exact: it holds all workers for up to 100 ms. A running total: every path that moves money would have to keep it |
| Opens under way | A push takes its room at once, across shards. It keeps out only further pushes | Counting it as owned: a stranger could fill the room with a channel that it never funds, and so block all opens and page the operator for two weeks |
| The default | By network, in one setting | A setting for mainnet alone: nobody could rehearse it, or test it on regtest |
| Deposits and payments to the node | Taken, with an alert | Refusing an address: past the ceiling the node may still need a coin for a penalty's fee |

Each shard is counted at its own moment, so a forward that settles meanwhile may be counted twice or not at all, for a second. A sweep that has not confirmed may count in both the wallet and its close.

## The test

The simulated chain passes for mainnet with its genesis, its subsidy and 2,016 blocks above height 975,000. It has no blocks between, so the test also shows that the node asks for none.
The node's code needed one change: `mainnet`, which is LND's word, is not a name that the `bitcoin` crate parses, and a dozen places had parsed the name.
