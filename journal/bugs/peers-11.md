# peers 11: a peer that copies our payment key breaks the books

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** After our forced close, `balance` and `export` failed for good, by the peer's 1,000 sat.

**Cause.** The peer's output on our commitment was ours to sweep, and no line said so.

**Fix.** The settlement books it as a deposit. Refusing such a channel, as suggested, would not mend those that are open, and
the peer harms only itself.

**Test.** `the_output_of_a_peer_that_has_copied_our_key_is_a_deposit`, seen to fail.

**Cost.** None.
