# fence 12: a fault that follows the lease passes it round with no back-off

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Every bitcoind refused a call that only an active makes. The lease moved every 14 s, for ever.

**Cause.** Two places decided to yield. The log's holder left whenever its host was unfit and another said `ready`, with no back-off, and knew no more than
those two bits. Fence 3, 6, 7, 8, 10, 16, 17 and 18 are other cases that one place or the other got wrong.

**Fix.** The holder no longer yields. `crates/succession` has the one function that decides, with no I/O. Each host keeps 15 s of dated tests, and the active
compares them:

- It yields only to a host that is better on the count at fault, and no worse on the others. An old answer, or none, is not better.
- A standby's good tests must overlap the active's bad ones by 2.4 s, which an outage that all share never shows.
- One back-off covers every count. It counts a whole run of yields, not only the last hour's, and each host's own clock is enough to date the run.

There is one yield to nobody in particular. An active that serves nobody and hears no other instance lets go, since it could never learn of a better host.

**Test.** `any_fault_that_follows_the_lease_slows_to_one_yield_in_16_minutes_whatever_the_clocks`, and the rest of `crates/succession/tests`, on three hosts in
virtual time. They are tests of new code, so the tester's scripts are what showed the old code wrong. The simulation drives the same function.
`an_ineligible_holder_stays_until_a_standby_is_eligible` went with the code that it tested.

**Cost.** A real cut waits out the back-off too, if it comes within seconds of two yields in a row: see [votes 1](votes-1.md). Each host asks the others for their tests 2.5 times a second,
at the new path `/seen`. A host of 0.5.0 is judged by what its `/condition` says, and an active of 0.5.0 keeps its own rules.
