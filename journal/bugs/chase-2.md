# chase 2: a doubt ended while its HTLC lived

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** The hosts were put back from copies in which a forward, or an own payment, had not been offered yet. Its payee held the HTLC, closed, and claimed it 337 blocks
later. The node had by then reported a failure.

**Cause.** A closed channel was forgotten 289 blocks after its last sweep, and its doubt with it. The same released an own payment that the lost state had paid.

**Fix.** The chain service reports whether the log accounts for a confirmed close (`Evidence`). Until such a close is final, a channel in doubt is kept for as long as any
shard has a payment that may have left by it. An own payment then ends as in [stale 2](stale-2.md).

**The first version** found an own payment's channel by its short id alone. Once a moved funding could take a new one, that ended the wait. It now falls back on the peer's channels.

**Rejected,** by reading.
- Releasing a payment when no output has its amount. A paid HTLC has no output either.
- Keeping the channel for a fixed time. An own payment waits with no end.

**Test.** `crates/router/tests/forwarding/old_stores.rs` puts the store back at every record of every step, with real commitments and the production enforcer.
`lab/sim/tests/doubted_htlc_model.rs` has the rules. The cluster's simulation has no chain, and so lacks them.

**Cost.** Nothing new is stored. An active of 0.7.0 still forgets the channel.
