# core 2: after a power loss on slow disks, forwarding takes 12 to 20 s to resume

Rank 2. Open.

**Found** by the check of 0.5.0, on disks of 22 operations a second, in six runs of six.

**Cause.** Some member must read the state, and each payment then needs about ten commits in turn: see [store-cold-start](../store-cold-start.md).

**Attempt.** Four of the five changes of `experiments/slow-disk-drain.patch` were ported, as [`experiments/resumption/switches.patch`](../../experiments/resumption/README.md). The fifth, an image that waits for a lull, was not.
The runs were as in [core 6](core-6.md), on the lab's capped disks, but two or three at a time on the same cores. The state was small, which flatters them. Seconds to 99% of channels:

| Build | The active's host loses power | Two hosts | All three |
|---|---|---|---|
| Before | 11.0 | 14.8, 17.8, 13.9, 14.2 | |
| The log's three changes | | 14.2, 17.5 | |
| Those, and long runs of zeros | 7.5 | 11.7 | 11.8 |
| With only the fix of [core 7](core-7.md), as it is now | 9.5 | 18.3, 13.1, 15.3 | 18.0, in an invalid run |

Only the zeros gain, and not enough. They change how the store's log files end, which recovery depends on, so they stay out. The shipped limits were not run.

**What bounds it.** In the run of 11.7 s, opening the logs took about 1.5 s, the election 0.8 s and the lease and the swap 1 s. The backlog then took 8 s, of which five commits of 0.5 to 0.9 s
were half. They came while two members were still reading their disks, or just after. With a real state and all three hosts, 10.7 s pass before the first commit.

The simulation gives the same bound for all three, with syncs of 280 ms and no backlog. The first payment comes 4.2 to 4.9 s after the state has been read: after 12.2 to 12.5 s if that takes the measured 7.6 s,
and after 9.2 to 9.9 s if it takes 5. A lease cannot be waited out before its head has been read, and the commits of [core 7](core-7.md) follow in turn. So even with a third less to read, nothing is left for the backlog.
[Overlapping writes](../overlapping-writes.md) change none of this: with one in flight it is 11.8 to 12.9 s. The capped disks were not run again, and `lab.patch` no longer applies.

**A second attempt.** The [fix for slower syncs](core-7.md#slower-syncs) keeps a successor from parking here too. It gains nothing in the simulation: 11.8 to 12.2 s before, and 11.7 to 12.4 s after, over six seeds.
Reading takes 7.6 s, and the seven syncs that any design needs take 2 s more, with no election and no backlog. Only a state that is read sooner can fit.

**Test.** `a_cold_start_fits_on_disks_of_22_operations_a_second` in `lab/sim` is expected to fail. With such a disk's measured times as its inputs, and no backlog, the first payment takes 12 to 13 s of virtual time.
