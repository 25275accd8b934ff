# edge 18: recovery from a total loss gives up money

Rank 1. Fixed for all that an old copy of the data knows. No fix is possible for the rest.

**Found** by a model's review of 0.5.0.

**Cause,** by reading. Spending an HTLC's output needs its script, and so its hash and expiry. A penalty needs the peer's revocation
secret. Closing alone needs the peer's latest signature. All three change with each payment, and are the state that was lost.

**A wrong verdict.** 0.6.0 called this impossible, because broadcasting from a stale backup forfeits the channel. That holds only for the
third. A revocation secret or an HTLC's script is as good in an old copy as in the latest.

**Fix.** `picket recover close-all --old-data`: see [the design](../total-loss.md#using-an-old-copy-of-the-data).

**What is left.** A commitment made after the copy has keys from a point that only the peer can derive, and the chain shows only its scripts'
hashes. Its secret, if it was revoked, came after the copy too.

**Our own commitments.** The peer's signature fixes what an HTLC transaction pays out, so it needs another coin for its fee, and recovery gave these HTLCs up. It now finds the wallet's coins in the blocks that it reads anyway,
at all 500 addresses for change and the first 500 for deposits. With no coin it names an address and waits. It takes no coin from an unconfirmed transaction, and splits its change while other claims wait.
Paying from a swept balance was dropped: our own is locked for the delay, and a peer's close may never come.

**Refunded forwards** were listed as given up, although the outgoing HTLC had come back. They are now left out if a payment has as many refunded outgoing HTLCs as incoming ones.

**Cost.** A recovery spends from the wallet, and does not end while such an HTLC lacks a coin.

**Tests.** `lab/runner/tests/on_chain/total_loss.rs` runs the real program against LDK peers. `crates/recovery` has `own_commitments.rs` and `a_forward_whose_outgoing_htlc_came_back_is_not_given_up`.
`a_pending_payment_that_is_in_no_copy_of_the_data_is_taken_back` is expected to fail.
