# surge 3: after hours on one instance, every checkpoint kills the active

Rank 2. Partly fixed.

**Found** by an independent tester, a model.

**Showed.** With two instances down, history waits in the log. At 95 MiB of it the kernel timer killed the active in a checkpoint. At 380 MiB it killed each
successor too, 27 times a minute, also once all hosts were back.

**Cause.** The history's image is one record, and `Log::append` copied it under the lock that the lease needs. A long backlog was copied there too, whenever the
queue's buffer grew.

**Fix.** The queue holds runs of about 1 MiB (`crates/log/src/protocol/stream.rs`), and a long record is cut into them before the lock is taken.

**Test.** `bytes_leave_in_order_and_no_run_grows_with_a_record_or_a_backlog`, which failed with the cutting left out. The tester's script reached 599 MiB with no
takeover, at a load average over 100.

**Still open.** That script stays wrong. At about 530 MiB, a quarter of the default quota, the store is short of room and forwards fail until a second instance
returns; they then went on by themselves. The log may not drop history that only one host has, since one disk would then lose it. The store's members could
hold the segments in the instances' place, which was not tried. The tester estimates 1.5 to 3 hours for 380 MiB at 400 payments a second. No test shows this.

**Cost.** A batch that spans two runs is copied once more.
