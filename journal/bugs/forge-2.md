# forge 2: `picket status` calls a sound store damaged, and says to replace a member

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A host returned after 30 s, over links of 40 Mbit/s. Its row said that a batch was missing from the log, and its instance
dropped all that it had loaded. Heavy packet loss did the same to a hot standby. It ended by itself.

**Cause.** Seven pages in a row without the next batch counted as damage, whichever member sent them. The tail followed the first member
to answer, which was the host's own, and that had not caught up.

**Fix.** The tail does not turn to a member whose own head ends before a batch that it needs and knows to be committed. It goes on asking
the members in turn. So misses add up only at members that claim to have the batch.

**Test.** `a_member_that_is_behind_is_not_taken_for_damaged`, which failed first. `a_gap_is_damage_although_one_member_is_behind` shows
that a real gap is still reported. The tester's cases pass on the real programs.

**Cost.** While no member in reach has the next batch, one is asked for its head every 50 ms.
