# reign 4: with a standby instance down, each checkpoint stops all forwards while it resends the unsaved history

Rank 2. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed,** with no further fault. Stop one or both standby instances, let unsaved history gather, limit the links between hosts,
and pay 20 times a second across a checkpoint. With a lease of 1 s and a load average of about 140, no payment settled for 7 s
(one down, 27 MB unsaved, 100 Mbit/s), 17 s (one down, 28 MB, 40 Mbit/s) and 22 s (two down, 91 MB, 100 Mbit/s). With none down it
was 1 s. With the default lease it was 25 s (40 Mbit/s, with a handover) and 24 s (two down, 100 Mbit/s). Promise 5 allows 10 s.
This is the rest of [quota 3](quota-3.md).

**Cause.** `checkpoint_history` in `crates/node/src/journal.rs`, called from `duties/checkpoints.rs`, appends all unsaved segments
as one record, outside the pacing and the `Window` of the other images. Records commit in order, so every payment queues behind
it. 68e0f44 took that record off the lease's lock, but not out of the payments' way.

**Since then,** by reading, 899d60b keeps a lone instance's unsaved history near 32 segments while another host's store member
takes them. That should shorten the case of two down, which was not measured again. The record is still one, and up to 32 segments
still gather with one down.

**Fix.** The tester suggested none. The history's image must be paced like the others, in a form that 0.5.0 can read.

**Test.** None.
