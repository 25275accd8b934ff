# clerk-5: LND's balances lost a coin during a splice

Rank 2. Fixed.

**Found** by a tester, a model. `bos balance` was 95,000,000 sat short during a splice in, and counted a mined splice out twice.

**Cause.** The correction was in a field that no tool of LND's has, and the splice's coins were shown as locked, with no change.

**Fix.** A signed splice in is shown as an opening: its change is unconfirmed, and its amount is pending. A mined splice out is off the balance.
The field `splicing_balance` is gone.

**Test.** `lnds_balance_has_what_a_splice_adds_as_pending_and_lacks_what_a_mined_one_takes` in `crates/api`, and the test of graft-7.

**Cost.** `ListChannels` still gives the balance on the funding in force.
