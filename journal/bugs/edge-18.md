# edge 18: recovery from a total loss gives up money

Rank 1. Fixed for all that an old copy of the data knows. No fix is possible for the rest.

**Found** by a model's review of 0.5.0.

**Cause,** by reading. Spending an HTLC's output needs its script, and so its hash and expiry. A penalty needs the peer's revocation
secret. Closing alone needs the peer's latest signature. All three change with each payment, and are the state that was lost.

**A wrong verdict.** 0.6.0 called this impossible, because broadcasting from a stale backup forfeits the channel. That holds only for the
third. A revocation secret or an HTLC's script is as good in an old copy as in the latest.

**Fix.** `picket recover close-all --old-data`: see [the design](../total-loss.md#using-an-old-copy-of-the-data).

**What is left.** A commitment made after the copy has keys from a point that only the peer can derive, and the chain shows only its scripts'
hashes. Its secret, if it was revoked, came after the copy too. HTLCs on a commitment of our own need a wallet coin for their fee, and are not claimed.
They are now named with their amount. Paying that fee from a swept balance was considered and not tried: our own balance is locked for the delay, and a peer's close may never come.
`an_htlc_on_our_own_commitment_is_taken_back` is expected to fail.

**Tests.** `lab/runner/tests/on_chain/total_loss.rs` runs the real program against LDK peers. In `crates/recovery`,
`a_pending_payment_that_is_in_no_copy_of_the_data_is_taken_back` is expected to fail.
