# surge 3: after hours on one instance, every checkpoint kills the active

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With two instances down, history waits in the log. At 95 MiB of it the kernel timer killed the active in a checkpoint. At 380 MiB it killed each
successor too, 27 times a minute, also once all hosts were back.

**Cause.** The history's image is one record, and `Log::append` copied it under the lock that the lease needs. A long backlog was copied there too, whenever the
queue's buffer grew.

**Fix.** The queue holds runs of about 1 MiB (`crates/log/src/protocol/stream.rs`), and a long record is cut into them before the lock is taken.

**Test.** `bytes_leave_in_order_and_no_run_grows_with_a_record_or_a_backlog`, which failed with the cutting left out. The tester's script reached 599 MiB with no
takeover, at a load average over 100.

**The rest.** At about 530 MiB, a quarter of the default quota, the store was short of room and forwards failed until a second instance returned. The log may not drop history that only one host has.
But a quorum means that a second host's store member runs. So when over 32 segments wait and too few instances answer, the active hands the oldest to the members of the silent hosts. Each verifies the segment and syncs
it to `node/history`, and its host then counts as holding it. A member refuses if its disk is short, or if the instance's folder has no mark, as when that volume is not mounted.

`with_both_other_instances_away_the_log_forgets_only_what_their_members_have_taken` and `a_member_keeps_a_sound_segment_of_history_where_its_instance_has_run` cover the two ends. On real processes, with a quota of 192 MB and two instances stopped,
forwards failed at 48 segments before. Now they went on at 64, and a second host then took over with the whole history while the first was off.

**Cost.** A batch that spans two runs is copied once more. A member writes to the instance's folder. One of 0.5.0 refuses, and history then waits as before.
