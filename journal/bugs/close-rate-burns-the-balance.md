# A close at too high a rate gave our whole balance to the miners

Rank 1. Fixed, and never released.

**Found** by a tester, a model, on a cluster.

**Showed.** `CloseChannel` at 10,000 sat/vB, on a channel with 900,004 sat of ours, paid all of it as the fee. LND signed. Such a rate is what an operator types who thinks in sat/kvB.

**Cause.** The closing fee is capped at the funder's balance, which suits an estimate. A chosen rate went through the same cap.

**Fix.** An order whose fee would leave us only dust is refused, and begins nothing. A high rate that the balance can pay is still taken as meant.

**Test.** `close_terms.rs` in `crates/channel/tests/ldk`, seen to fail.
