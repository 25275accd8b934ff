# An active with no quorum showed 47 blocks to a deadline that was 12 away

Rank 2. Fixed in the status. The alert still goes by the clock.

**Found** by a tester, a model, on 0.9.0.

**Showed.** 35 blocks came at once, and the host that was left counted by the clock.

**Cause.** A parked instance asks no bitcoind.

**Fix.** It must not, since it may be superseded: the lab fails any call that such an instance makes. So `picket status` gives the deadline's block and no count, and says to ask bitcoind. The metric and its alert still go by the clock, and say so.

**Test.** `the_deadline_is_counted_from_the_chain_or_else_from_the_age_and_amounts_need_a_token` in `crates/api`.

**Cost.** The operator does the subtraction.
