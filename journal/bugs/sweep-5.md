# sweep 5: an evicted funding by PSBT raises no alert

Rank 3. Fixed.

**Found** by a tester, a model, on the real programs. It was sent again only at the next block, and nothing told the operator.

**Cause.** Its input was not watched in the mempools.

**Fix.** It is watched, sent again at once, and [counted in the alert](sweep-3.md).

**Test.** `whatever_is_evicted_returns_or_raises_the_alert`.

**Cost.** None.
