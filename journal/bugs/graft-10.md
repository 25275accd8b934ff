# graft-10: a close on a mined splice was counted twice

Rank 3. Fixed.

**Found** by a tester, a model. After a splice out of 8,000,000 sat and a force close before its lock, `picket wallet` showed that much too much.

**Cause.** The lists used the funding in force, which never changes once a channel has closed.

**Fix.** They take the funding and the balance from the close's record whenever that names another funding.

**Test.** `an_unconfirmed_close_is_listed_by_the_splice_that_a_block_holds_and_dated_by_its_htlcs` in `crates/api`.

**Cost.** None.
