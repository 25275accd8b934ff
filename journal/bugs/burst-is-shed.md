# A burst of the long freeze's size was taken for overload

Rank 2. Fixed.

**Found** by a model, which read the limits that `docs/promises.md` had gained. No run showed it.

**Cause.** 282147b6 gave a burst that no outage explains only 16,000 of the allowance of 40,000. The long freeze has over 16,000 updates in flight, out of a burst of 17,000 to 23,000.
Its tests pile those up behind slow disks, which count as an outage, so they passed. On sound disks the same burst would be shed, and a successor that finds offers being shed sheds too.

**Fix.** Every burst gets the whole allowance again.

| Rejected | Why |
|---|---|
| The whole for the first 10 s of a burst | At 4,000 offered a second it is used up by then anyway |

**Cost.** In lasting overload, shedding begins 24,000 offers later. The queue that lasts is set by the window, and not by the allowance. The runs of [core 5](core-5.md) have both changes.

**Test.** `a_burst_gets_the_whole_allowance_but_only_one_after_an_outage_is_a_backlog` in `crates/router`, seen to fail. It replaces the test that asked for 16,000.
