# wire 2: a bitcoind with no estimates makes LDK peers force-close every channel that we funded

Rank 2. Fixed, with resume 5.

**Found** by an independent tester, a model.

**Showed.** At 20 sat/vB, the source had no estimates for 3 s. The node lowered every commitment to 253 sat/kw, and LDK
force-closed three channels of three.

**Cause.** With no estimate the market is taken to be the least that relays, and the rate followed it at once.

**Fix.** A rate falls only after 12 to 24 hours, and time with no estimates or a stale chain does not count.

**Test.** `a_commitments_fee_rate_does_not_fall_while_no_source_has_estimates`, in `crates/router`. It failed with only
the fix for resume 5.

**Cost.** A node that never has estimates never lowers a rate.
