# miner-10: a close's return date left out its HTLCs

Rank 3. Fixed.

**Found** by a tester, a model. It is also noted-26. A force close was dated 130 blocks too early for the 3,000,000 sat of an HTLC.

**Cause.** The date was that of the HTLC transaction, without the delay after it. Before the close confirmed, HTLCs were not looked at.

**Fix.** Both now count.

**Test.** `the_date_on_which_a_close_returns_takes_in_the_delay_after_an_htlcs_expiry` in `crates/chain`, and graft-10's.

**Cost.** While an HTLC transaction is overdue, the date moves with each block, and each move is logged.
