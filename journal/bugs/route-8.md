# route 8: one peer took all of a channel's room for small HTLCs

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** One peer's 66 held forwards used up the pool, and another peer's payment failed on each of three channels.

**Cause.** The tenth of a channel that is kept for other peers can be had only on loan, and loans were not shared out.

**Fix.** A peer whose forwards fill its part of a channel's share may use up only the same part of the loans.

**What stays.** The wallet's cover is not shared out. Each channel has an allowance that needs none.

**Test.** `one_peer_leaves_a_tenth_of_the_loans_to_others`.

**Cost.** A busy honest peer gets a tenth less on loan.
