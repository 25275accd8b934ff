# A member that could not win held up every election

Rank 2. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** Of five members, host-1 reached only host-3, and arbiter-4 was off. The other three reached each other, and said "voting, no quorum" for as long as host-1 ran.

**Cause.** Each pre-vote that a member granted restarted its own timer, and a candidate asks three times in that time. So host-3, which had the longest log, never stood.

**Fix.** A member stands back for each candidate once in a term. After that it also refuses one whose reports show that it could have no quorum. The change is in the granter, so it works against a candidate of 0.7.0.

**Failed.** Refusing such a candidate from the first. Reports are up to 50 ms old, which changed who won a new store's first election.

**Tests.** `a_member_that_cannot_win_holds_up_no_election`, and the simulation `store-lasting`. The model has no timers, and already lets any member stand at any time.

**Cost.** None. A granter of 0.7.0 still has the bug.
