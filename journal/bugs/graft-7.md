# graft-7: a mined splice could be "replaced"

Rank 2. Fixed.

**Found** by a tester, a model. A splice out was ordered in place of a splice that had one confirmation. The answer was `unconfirmed`, with a
transaction that could never confirm.

**Cause.** The channel knows only of a candidate that is deep, and the wallet's plan did not look. The command made its stage up.

**Fix.** The plan is refused while a block holds a candidate. If the block comes after the plan, the answer has the true stage, `replaced`.

**Test.** `a_splice_in_that_is_out_is_shown_as_an_opening_is_and_none_replaces_it_in_a_block` in `crates/chain`.

**Cost.** None.
