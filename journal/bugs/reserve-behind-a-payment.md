# The reserve waits behind a payment of many coins

Rank 1. Fixed: in 0.9.0 for the reserve at the time of the payment, and afterwards for later HTLCs.

**Found** by a model's review of the sweep, and shown in `crates/chain/tests/chain/withdrawals.rs`.

**Cause.** A payment's change counts for the reserve, but claims spend only confirmed coins. If the payment took them all, its change
must first pay for the whole payment at the going rate. The reserve of one channel did not cover that for 17 coins at 100 sat/vB, or
for 81 at 50, and an HTLC of 1,200,000 sat passed its deadline. It did for 17 coins at 50.

**Fix.** The most that the wallet can spare is less by what raising each coin past the fourth would cost at the reserve's rate. That
comes back as change, and a second sweep takes nearly all of it.

That first fix left out a payment of a given amount, which could still spend every coin and leave just the reserve. So the margin is
now part of the one check that every withdrawal, opening, draft and splice passes. It applies when the confirmed coins that stay do not
cover the reserve, and counts all unconfirmed payments that have change, so that a second payment cannot undo it. Both new tests failed
before that. They use withdrawals: openings, drafts and splices of many coins have no test in a spike.
The node splits its own coins when it has many channels, so the case is an ordinary one: an older test, which withdrew all but 200,000 sat after such a split, now has to leave the margin too.

**The second half.** The cover for forwards still counted change in full, margin included. A tester, a model, had forwards accepted behind a
sweep of 200 coins, and lost them at 140 sat/vB. [One sum](../one-cover.md) now serves both, and has replaced the margin. Its test is
`no_order_that_the_wallet_takes_leaves_an_htlc_without_a_coin` in `crates/chain`.

**A cost.** A drafted funding is checked again once its peers have signed. If the reserve has passed the confirmed coins by then, the margin
now holds it back too, until the wallet has more or the HTLCs end.

**A wrong guess:** the first test failed with any number of coins, because it never closed the channel.
