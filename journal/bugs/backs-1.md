# backs 1: the write that was under way makes a restarted instance vouch for the store

Rank 1. Fixed.

**Found** by the simulation, in about one `together` run in 3,000, and traced by a model. An independent tester, a model, then showed it on the real programs, as latch 1.

**Showed.** Seed 2695: two members lost power and the active died. A standby's swap waited in the surviving leader's log, behind a probe of the restarted
instance. Both committed ahead of the notice of doubt. The new holder met the notice, asked the others, took it away, and went on with no doubt.
The tester paused the store's leader, let the other two hosts go on, and put their old disks back. All instances started, and the leader woke just before the other members.
The node broadcast a revoked commitment, and LND took 2,552,000 sat.

**Cause.** A holder takes a notice away if both other instances have followed its epoch throughout. An instance counted as such once it had seen the head move.
But one move can come ahead of the notice ([quota 2](quota-2.md)), so a process that began after a loss can see it. By reading, a frozen active's renewal does as well as
a swap. A loss needs two disks that go back with their marks. That is more than the store survives, but it is the case for which doubt is promised.

**Fix.** Each move of the head is sent after the last has committed, so at most one lies between a loss and its notice. A standby that has seen only one says so
(`saw_one_write`), and does not count. The holder then hands over, and the next epoch is in doubt. Until then it commits nothing, as its writes require the notice's absence.

**Rejected.** A stricter `witness` needs no new field. But it also decides takeovers beside members of 0.5.0, and when a holder is missed.

**The judge was wrong too.** It asked that the first takeover after the outage be in doubt. No code can give that: a leader cannot drop an entry that may have committed.
A swap that was sent before the members returned may now commit with no doubt, once. Its epoch may then only release the lease, and a takeover in doubt must follow.

**Test.** `one_write_does_not_show_that_a_process_ran_before_the_store_lost_others`, and seed 2695 under the new judge, fail without the fix.
The tester's script raised no doubt in three runs of three before the fix. With it, it is right in nine of nine, and in both controls. In eight of the nine the holder met the notice and handed over.

**The first fix missed a case,** found by reading. The holder asked the others, but not whether it had run throughout itself. That matters only if its own host won the lost epoch and lost its mark,
both other disks went back while their instances ran on and saw none of that epoch, and its swap is ahead of the notice. Now no holder dispels before its first write after the swap.
`a_swap_alone_does_not_show_that_its_process_ran_before_the_store_lost_others` was seen to fail. The simulation's judge demands it too, but 60,000 seeds without the rule did not reach the case.

**Cost.** If a notice comes when an instance has seen just one write, or straight after a takeover, there is a handover, and every channel is in doubt. That already held one write earlier. 0.5.0 ignores
the field. A standby of 0.5.0 does not send it, and counts as before.
