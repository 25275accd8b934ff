# The lists of closes were wrong after a splice was undone, or lost

Rank 2. Fixed before any release. Only the lists were wrong: the penalty was whole, and the books added up.

**Found** by a tester, which was a model, with Core Lightning.

**Showed.**

1. The peer spliced 2,000,000 sat out of a channel of 6,000,000, and both sides locked that. Nine blocks were taken back, and a revoked commitment spent the old funding.
   `picket channels --closed` had the splice's short id and its capacity, 3,999,801 sat, beside 5,997,930 sat settled.
2. A channel whose splice [a restored store lacks](store-lacks-a-splice.md) never reached `--closed`, although its close had been swept. It stayed in `--pending` as `sweeping`.

**Cause.** In both, the list named the last funding that the channel knew, and not what the chain had done with it.

**Fix.** A close's record names the funding that its transaction spent. The part that follows a lost splice reports the real close once its sweep has 100 confirmations, and that is
logged [beside the record](../closes.md). The channel is then listed as closed, under the id that the store knew, with the real capacity and transaction.

**Rejected.** Resolving the record itself. That tells the shard to forget the channel and its HTLCs, which the lost state may have paid.

**Left.** The node still keeps such a channel, and each new active reads the blocks since its splice. If a close by agreement passed for a lost splice, as one to a script hash can, it stays in `--pending`.

**Tests.** `a_cheat_is_punished_on_the_old_funding_a_candidate_and_the_new_one`, `a_splice_that_an_old_state_lacks_fails_no_htlc_and_is_never_forgotten` and
`the_close_behind_a_lost_splice_is_final_once_its_sweep_is_deep`. The second case was also run once with Core Lightning 26.12.1 and three restored disks.
