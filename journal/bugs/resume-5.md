# resume 5: a dip in the fee estimate cuts off all of a Core Lightning peer's channels

Rank 2. Fixed, with peers 3 and resume 1.

**Found** by an independent tester, a model.

**Showed.** The estimate fell for 5 s, and the node lowered a commitment's rate under the minimum of the peer's mempool.
Core Lightning warned and hung up on every connection, and the log said nothing.

**Cause.** The rate followed the first low estimate, and a signed `update_fee` must be repeated.

**Fix.** A rate is lowered only to the highest that the market has asked in the last 12 to 24 hours. A channel about
which the peer has warned on two connections in a row sits out the next ones, and is tried again ever more rarely. Such
warnings are logged.

**Test.** `a_commitments_fee_rate_falls_only_once_the_estimate_has_stayed_low` and
`a_channel_over_which_the_peer_warns_and_hangs_up_sits_out_connections`, in `crates/router`. Both failed without the
fix.

**Cost.** A high rate stays for up to a day longer, which locks more of our balance and makes a forced close dearer. The
peak is kept in memory, so an instance lowers no rate in its first 12 hours.
