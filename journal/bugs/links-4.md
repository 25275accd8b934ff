# links 4: going through a close again makes LDK force-close, if fees have risen

Rank 3. Fixed, unless LDK wants more than twice our estimate and than a forced close costs. It came from the fix of [resume 6](resume-6.md).

**Found** by an independent tester, a model.

**Showed.** LDK missed our last `closing_signed`, and fees rose from 2 to 30 sat/vB. It warned about the fee that we repeated, and
force-closed 90 s later. The agreed close stayed in the mempool.

**Cause.** As funder we had no second offer, and our `shutdown` had started LDK's timer.

**Fix.** A warning is answered with a signature at twice the current estimate, the most that any close may cost us. The first offer is
still the agreed one: given a range, LDK takes its top even when the agreed fee would do.

**Test.** `a_peer_that_refuses_the_agreed_fee_after_a_rise_is_offered_twice_the_estimate`, against LDK in `crates/channel`, seen to fail.

**Cost.** Until the close confirms, the peer can have it replaced by one at twice the estimate of that moment, at our expense.

**What stays.** LDK force-closes if its least fee is higher still, as in a first negotiation. Undoing resume 6 would avoid that, but
would cut off the peer's other channels after every such lost message. The test that says `known bug links 4` is expected to fail.

**Second attempt.** The peer can always make us pay a commitment's fee and anchors, so offering that much gives it nothing new. The answer is now the higher of the
two. That covers about 5 sat/vB while our estimate is 1, and adds nothing from about 10 sat/vB.
`a_peer_that_refuses_the_agreed_fee_is_offered_what_a_forced_close_would_cost` was seen to fail.

**No safe fix is known** beyond that. LDK's least fee is its own choice and comes out of our balance, so meeting it lets any peer give that balance to miners.
