# tally 3: commits of 2 s or more keep the gate shut for as long as they last

Rank 2. Fixed.

**Found** by a model that read `health.rs`. An independent tester, also a model, then showed it three times of three with one host off and syncs of 1 s on another, and on 0.5.0.

**Showed.** With syncs of 2 s on all three members for 45 s, at 3% of the brief's size, the gate never opened and no payment ended. Nor could a claim have left, although the store committed all along.

**Cause.** One commit may raise the measure of the store to 500 ms or fourfold. The measure halves each second, also during the commit itself, so from 2 s on it never passed 500 ms.
Each lease of 1.56 s had run out before its own write committed.

**Fix.** What two commits in a row have taken counts in full. Only the length that a head asks for changes, and any length is safe. In the same run the gate opened with the third commit,
and payments ended, slowly: the first new one after 30 s. The tester's script now has six invoices confirmed in 45 s, and none refused.

**Test.** `commits_that_keep_taking_seconds_get_a_lease_that_outlasts_them` in `crates/log`, which failed first at 2 s.

**Cost.** Two stalls with no quick commit between them can give a lease of up to 5 s, which a successor must wait out.

**Left.** The lease is 5 s at most, so commits that take as long still keep the gate shut. The standbys' probes can make a commit take two syncs.
