# A source's host name decided whether a bid was heard

Rank 1. Fixed.

**Found** by a tester, a model, in the first fix for [sequel-2](sequel-2.md).

**Showed.** A bitcoind named `bitcoind-replacement` forbade broadcasts, and the claim paid 999,800 sat.

**Cause.** The reason was searched for in the whole error, which has the source's URL.

**Fix.** URLs are left out.

**Test.** `only_a_refusal_for_a_fee_or_a_rival_counts` in `crates/chain`.

**Cost.** None.
