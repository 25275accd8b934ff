# reign 4: with a standby instance down, each checkpoint stops all forwards while it resends the unsaved history

Rank 2. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed,** with no further fault. Stop one or both standby instances, let unsaved history gather, limit the links between hosts,
and pay 20 times a second across a checkpoint. With a lease of 1 s and a load average of about 140, no payment settled for 7 s
(one down, 27 MB unsaved, 100 Mbit/s), 17 s (one down, 28 MB, 40 Mbit/s) and 22 s (two down, 91 MB, 100 Mbit/s). With none down it
was 1 s. With the default lease it was 25 s (40 Mbit/s, with a handover) and 24 s (two down, 100 Mbit/s). Promise 5 allows 10 s.
This is the rest of [quota 3](quota-3.md).

**Cause.** `checkpoint_history` in `crates/node/src/journal.rs`, called from `duties/checkpoints.rs`, appends all unsaved segments
as one record, outside the pacing and the `Window` of the other images. Records commit in order, so every payment queues behind
it. 68e0f44 took that record off the lease's lock, but not out of the payments' way.

**Not taken.** The image cannot be paced in a form that 0.5.0 reads. It replaces the whole history, so a standby that took over between two parts would lose the rest.

**Fix.** The segments leave the log first (`duties/saving.rs`). Once a checkpoint is wanted, the log may carry only two, and the checkpoint waits for that while segments keep leaving.
The store member beside an absent instance is handed them, one at a time and only once they have committed, so three hosts still have them. Two are enough only if that member is down, refuses or is very slow, or
if the third instance answers and is still behind half a second later.

A lead had the same family: with one instance left and a silent host, 8 segments left in 13 s, since each round waited 10 s for that host's member. A member is now first given 2 s to answer at all.

**Test.** `with_an_instance_away_its_member_takes_the_history_and_a_checkpoint_repeats_little` in the lab, seen to fail, and the tests in `saving.rs`.
The tester's script is right with two instances down. With one down its set-up never ends, since it needs a large image to put the next checkpoint off. A copy with 14 MB unsaved and links of 20 Mbit/s paused for 39 s before, with two takeovers, and for 1 s after. With two down it paused for 7 s at first, so the active now rests after each segment, and the pause is 2 s. These are single runs at load averages of 40 to 95.

**Cost.** With a host down, history is on two hosts' files alone from the next checkpoint, and not from 32 segments. The log had it on those two hosts only, too. A checkpoint can begin some seconds later.

**Left.** If no second host takes them, as when both other instances are down beside members of 0.5.0, the checkpoint goes ahead after 20 s with the whole image. So it does at once in a store that is over half full.
