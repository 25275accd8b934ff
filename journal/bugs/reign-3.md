# reign 3: a channel in doubt gets the payer's healthy channel force-closed too

Rank 2. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs, and once unprompted under load. The receiver holds a forward and goes away. Two hosts lose power
together. The payer reconnects and agrees on its state, and blocks are mined up to its HTLC's expiry. The node never fails that
HTLC, so LDK force-closes the payer's channel. If only one host loses power, it is failed back and the channel stays open. The
documents put only the doubted channel's HTLCs at risk ([edge 3](edge-3.md)), and the alert names only that channel. `picket
vouch` in time avoids it.

**Cause.** `is_stranded` in `crates/router/src/shard/expiries.rs` failed an expiring HTLC only if the outgoing channel was closed.
One in doubt stays open past its deadline.

**Fix.** A forward to a channel in doubt is stranded too, and is failed 3 blocks before its source expires. The doubt stays, and nothing
is broadcast. If the doubt is lifted later, the overdue channel is closed in that step, also by a successor that has seen no block yet.
Otherwise the receiver could be paid by message, and the books would lack that loss.

**Why this loses least.** The node cannot end the outgoing HTLC without a broadcast. That leaves two choices at the source's expiry. If it keeps the
incoming HTLC, the payer closes and takes it back on chain. If it fails it, the payer has it back and the channel stays. Either way the receiver
can claim afterwards, and the most that is lost is that amount. A thief picks the time, so it gains nothing from the change.

**Test.** `a_forward_that_a_channel_in_doubt_holds_is_failed_before_its_source_expires` and
`its_channel_closes_as_the_doubt_is_lifted_even_before_a_successor_has_seen_a_block`, both seen to fail. `until_then_a_claim_on_chain_collects_it`
holds the other side.

**Cost.** A preimage that first shows in the last 3 blocks, or before the payer's timeout would have confirmed, is no longer collected. Its holder
is then some 77 blocks past its own deadline, at the default delta. No fix avoids that: the failure must be signed before the payer closes, and only after that does waiting
become worthless. A forward on a closed channel has the same limit.
