# core 6: a lease that slow commits have lengthened delays a takeover by 3 s

Rank 3. Fixed, as far as one machine can show.

**Found** before 0.5.0, in `freeze-even.toml`: 10.9 to 11.0 s on 4-core hosts. It came back as [ci 6](ci-6.md).

**Showed.** With 500 ms syncs the first three commits took 520, 1,014 and 1,058 ms, and asked for leases of 200, 1,560 and 3,030 ms. The active parked twice, and now parks once.
Where the store also froze under the last write, the successor came 2.8 s after the store was quick again, and only because a watchdog killed the old active.

**Cause.** Two.

1. The first slow commit is late, so the standbys probe until a head shows a longer lease. The next two writes wait for a sync of those probes and then for their own.
   The holder took that for the disk's pace, and asked for six syncs. Its first long lease was too short to end the probing.
2. A standby dated a head only by sightings of the last 1.5 s. On a slow store each of those is late itself, and after a stall there is none. So it waited out,
   from the end of the stall, a lease that had mostly passed.

**Fix.** When a store turns slow with a commit of 117 to 600 ms, the next two terms cover five and four commits. If those writes take up to 2.5 times as long, they do not raise the measure.
That changes only the length that a head asks for. Any length is safe, since the head covers the holder's deadline.

**Undone.** For the second cause, sightings were kept for 5 s, and an old one took up to 1.5 s off a lengthened lease. That is sound while the clocks run. A second model then reviewed it against a hidden pause:
a holder with a lease of 3 s loses 2 s unseen, renews in time, and is then cut off from the store. The standby dated its last head 1.5 s too early, and could take over while the gate was open.
With 0.5.0 that run is silent. Promise 2 excepts hidden pauses, and no money was at stake, but it bought time with safety, so sightings count for 1.5 s again.
A standby cannot tell a head that the store held back from one whose holder's clock stood still, so we found no form without that trade.

**Not taken.** Dating each head by the last one's date is simpler, but would remember a hidden pause for half a minute. A holder could give a long lease back once the store is quick,
but it would have to move the kernel's timer and the packet filter backwards.

**Test.** `a_disk_that_turns_slow_parks_the_holder_once_and_its_probes_do_not_double_the_lease` and `a_hidden_pause_that_a_long_lease_has_outlasted_does_not_shorten_the_next`
in `crates/log`. The second failed with the old sightings. The model dates heads, by sightings of any age.

**Cost.** After one commit of 117 to 600 ms the next lease is five commits and not three: 2.56 s at most, for 1.56. A takeover just then is up to 1 s later.

**Measured** with the old sightings still in. One run each, on one machine of 32 cores that other work kept at a load of 30 to 90. The two runs before the fix were invalid for payments that started late, so only the fixed waits compare.

| Case | First slow write to successor | 99% of channels |
|---|---|---|
| The faults of ci 6, before | 6.2 s | 15.4 s |
| After | 3.5 s | 5.3 s |
| `freeze-even.toml`, all three instances on the same four cores, before | 4.8 s | 19.3 s |
| After | 3.8 s | 12.0 s |

**Measured as it is now,** on twelve cores that ran nothing else. Each host's instance and member had four of their own, the lab's peers ran across all twelve, and the data was in memory.
The machine's other twenty cores were busy, with no CPU time stolen. [`experiments/resumption`](../../experiments/resumption/README.md) has the set-up. All six runs of `freeze-even.toml` were valid and passed.

| Limits | 99% of channels, from the slow disks | From the freeze |
|---|---|---|
| The lab's | 8.2, 8.1, 8.5 s | 6.1, 5.8, 6.5 s |
| Shipped | 7.9, 7.6, 7.1 s | 7.4, 6.8, 5.9 s |

**Left.** These cores are quicker than those of the separate hosts, where it has not been run again. With all three instances on the same four cores and the data on a disk that builds shared,
an invalid run took 13.1 s. No test runs this workload.
