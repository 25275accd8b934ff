# coins 8: the queue of broadcasts keeps repeats

Rank 2. Fixed.

**Found** as a lead by a model, and reproduced on the simulated chain.

**Showed.** A withdrawal that waited for ten blocks was sent 22 times to two sources. Claims wait behind such repeats.

**Cause.** Each block queued every unconfirmed transaction again.

**Fix.** A repeat takes the place of the copy that waits (`crates/chain/src/source/queue.rs`).

**Test.** `a_payment_waits_for_a_source_once_however_many_blocks_pass`, seen to fail without the fix.

**Cost.** None.
