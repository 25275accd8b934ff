# reign 1: after an outage that all hosts shared, a cut-off active keeps the lease for minutes

Rank 2. Fixed. The fix of [votes 1](votes-1.md) left it, and no release had it.

**Found.** By an independent tester, a model.

**Showed.** Two separate cuts caused two handovers. The next active served well for 8 s. All hosts then lost the peers for 16 s,
and only the standbys got them back. The first payment came 38 s later, and 93 s later after three cuts. After a shared outage of
5 s it took 5 s.

**Cause.** A fault counted as new only if a good test was among the active's latest, which go back 15 s.

**Fix.** A host also keeps each test, of any age, that no later one was as good as in the peers, the source and the commits. The
question is put to those. They are not sent to other hosts.

**Test.** `a_fault_is_still_new_after_a_long_outage_that_all_hosts_shared`, which failed first.
The tester's case passes on the real programs.

**Cost.** None known.

**Left.** A fault that comes before a twelfth of the hold has passed still waits out the hold, whatever its kind. The tester saw a
cut go unanswered 14 s into a turn, after five unrelated cuts, when the hold was 480 s.
