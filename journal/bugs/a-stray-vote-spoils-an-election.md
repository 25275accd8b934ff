# A vote that could help nobody spoiled an election

Rank 3. Fixed.

**Found** by seed 8017717 of `store-lasting`.

**Trace.** Of five members, host 3 had restarted behind cuts, so it had never met host 2 or arbiter 5, and its support voids theirs. The lead was passed to arbiter 4, which heard all three. Host 3's vote came between the
other two, and voided the first. The election failed, the old leader won the next, and passed the lead again 4 s later.

**A failed attempt.** Such a vote was dropped if no quick quorum could include it. But host 1, whose disk hung, had not yet tried to sync, and looked like a partner for it.

**Fix.** A candidate holds back a vote that would void a counted one, for half of `store.failover_ms`. That is a late message, which is safe, and a new session discards it.

**Cost.** An election that needs that vote takes up to so much longer.

**Test.** `the_seeds_that_once_failed_pass`.
