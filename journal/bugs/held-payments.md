# Held payments that could not be settled

**Found** by a tester, a model, with LND on a cluster and by reading. The first three are fixed, and were never released.

| Showed | Cause | Test, seen to fail |
|---|---|---|
| After a crash of all hosts, a payer that closed its channel kept its money unless the operator vouched | [The doubt in a closed channel never ends](../hold-invoices.md) | `a_peer_that_closes_a_channel_in_doubt_does_not_prevent_settling` |
| A payer that stayed away did the same, with no alert | An HTLC with no preimage had no deadline | `a_doubt_raises_the_alert_for_the_36_blocks_before_it_cancels_a_payment` |
| Through a standby, a refused `SettleInvoice` got no answer | The standby took each 10 s wait for an HTLC's, and began its patience afresh | `a_standby_passes_back_a_slow_refusal_to_settle` |

**A moved funding.** In 0.7.0 a reorganisation that only moved a funding cancelled the payments held on it, though their HTLCs could still be
claimed. The shard was told the same for a funding that had moved as for one that was gone. Now the payment stays held, and settling is refused only
while a funding that had confirmed is in no block. The test is `a_payment_waits_while_the_funding_of_a_part_is_out_of_the_chain`.

**What stays.** A payment cannot be settled while its absent payer's channel is in doubt. The same log is left by a current store, and by one that has lost the payment's
cancellation. In the second the payer has its money back, and our commitment is revoked: settling gives away the preimage, and enforcing loses the channel. Only the payer, the
chain or the operator can tell the two apart. The test that says `known bug held-payments` is expected to fail.
