# core 6: a lease that slow commits have lengthened delays a takeover by 3 s

Rank 3. Partly fixed.

**Found** before 0.5.0, in `freeze-even.toml`: 10.9 to 11.0 s on 4-core hosts. It came back as [ci 6](ci-6.md).

**Showed.** With 500 ms syncs the first three commits took 520, 1,014 and 1,058 ms, and asked for leases of 200, 1,560 and 3,030 ms. The active parked twice, and now parks once.
Where the store also froze under the last write, the successor came 2.8 s after the store was quick again, and only because a watchdog killed the old active.

**Cause.** Two.

1. The first slow commit is late, so the standbys probe until a head shows a longer lease. The next two writes wait for a sync of those probes and then for their own.
   The holder took that for the disk's pace, and asked for six syncs. Its first long lease was too short to end the probing.
2. A standby dated a head only by sightings of the last 1.5 s. On a slow store each of those is late itself, and after a stall there is none. So it waited out,
   from the end of the stall, a lease that had mostly passed.

**Fix.**

1. When a store turns slow with a commit of 117 to 600 ms, the next two terms cover five and four commits. If those writes take up to 2.5 times as long, they do not raise the measure.
2. Sightings are kept for 5 s. One that is older than 1.5 s takes off only what slow commits have added to the lease, and at most 1.5 s.

**Why the fencing holds.** The first changes only the length that a head asks for. Any length is safe, since the head covers the holder's deadline.
For the second: a head that was seen at *s* was sent by *s*, so one that the same holder stamped *d* later was sent by *s* + 1.01 *d*. That needs only the clocks' rates, at any age.
A lease of the usual length is dated as before. A pause that a hypervisor hides, which promise 2 excepts, still misleads a standby by at most 1.5 s. Under a lengthened
lease it can now do so for 5 s after the last sighting before it, where it was 1.5 s. No stored or wire format has changed.

**Not taken.** Dating each head by the last one's date is simpler, but would remember a hidden pause for half a minute. A holder could give a long lease back once the store is quick,
but it would have to move the kernel's timer and the packet filter backwards.

**Test.** `a_disk_that_turns_slow_parks_the_holder_once_and_its_probes_do_not_double_the_lease` and `an_old_sighting_takes_off_what_slow_commits_added_within_the_same_bound`
in `crates/log`. The model now dates heads, by sightings of any age. The simulation runs the production code of both rules.

**Cost.** After one commit of 117 to 600 ms the next lease is five commits and not three: 2.56 s at most, for 1.56. A takeover just then is up to 1 s later.

**Measured.** One run each, on one machine of 32 cores that other work kept at a load of 30 to 90. The two runs before the fix were invalid for payments that started late, so only the fixed waits compare.

| Case | First slow write to successor | 99% of channels |
|---|---|---|
| The faults of ci 6, before | 6.2 s | 15.4 s |
| After | 3.5 s | 5.3 s |
| `freeze-even.toml`, all three instances on the same four cores, before | 4.8 s | 19.3 s |
| After | 3.8 s | 12.0 s |

**Left.** `freeze-even.toml` has not been seen under 10 s on four cores, and was not run on an idle machine or with the default limits. Its clock runs for the 3 s of slow disks, then for
a lease of up to three syncs, and then for a backlog of 18,500 that is bound by the CPU. No test shows the miss.
