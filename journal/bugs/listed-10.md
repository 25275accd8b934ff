# listed 10: `SettleInvoice` succeeded for money that was gone

Rank 1. Fixed.

**Found** by reading, by a model. An independent tester, a model, then showed it.

**Showed.** The hosts were put back from copies made before a held payment was cancelled, and its payer had closed. The invoice became `SETTLED`.

**Cause.** Any close by the peer allowed settling.

**Fix.** Only a close that the log accounts for does, since each of those has the HTLC. After any other, settling is refused and an alert is raised. A part of dust
there does not block the rest, and `picket vouch` gives up a larger one. The receipt leaves such parts out.

**Rejected.** Cancelling unless each part has an output. A payer could add a part of dust, close, and keep both legs of a swap.

**What stays.** The invoice is cancelled at its deadline even if the lost state had settled it. Leaving it held would invite a swap to pay out for it.

**Test.** `a_held_payment_is_settled_only_with_its_money_wherever_the_store_is_put_back`, and the test after it.

**Cost.** None.
