# stale 2: a payment that succeeded was reported as failed

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** The hosts were put back from copies in which an own payment was pending. It had since been paid, and its payee closed. Within 140 blocks it was `failed`.

**Cause.** On a commitment that the log lacks, an HTLC was failed if no preimage had shown by its timeout. One that was paid by message shows none. A close by an agreement
that the log lacks failed it in the same way, after six blocks.

**Fix.** After such a close an own attempt stays in flight, with an alert. A preimage on chain or from another part ends it, and so does `picket end-payment`. The channel
is then forgotten. `picket vouch` no longer lifts a doubt that the chain has borne out.

**Rejected.** A stored status for it, which level 2 cannot take. Ending it by `vouch`, which could only say "failed", and so would let a paid hash be paid again.

**Between two attempts.** A payment that the copy had with no HTLC pending was still failed, though a later attempt had paid it. Now a payment that any doubt finds so takes no
new attempt and does not fail until no channel can hide an HTLC. A claim on chain or `picket end-payment` also ends it. So after a power loss, one absent peer can
keep such a payment in flight. Below format level 3, a restart after the next checkpoint forgets this. The test is
`a_payment_whose_attempt_the_store_has_lost_is_neither_failed_nor_made_again`, with the five after it. [Tier 1](tier-1.md) and [usher 1](usher-1.md) were gaps in this.

**What stays.** A payment that began after the copy was made is in no log, so its hash can be paid again. Holding every new payment while a channel is in doubt would not
end that: the payment may have used a channel that is as new, and then every peer that the copy knows agrees with it. `a_payment_that_began_after_the_copy_was_made_is_not_made_again`
shows that case, and is expected to fail. See [core 19](core-19.md).

A held invoice that was settled after the copy is cancelled for the same reason. Its preimage came by a call that no log has, and a payer that was paid by message shows it on no chain.
The copy is then the same, byte for byte, as one whose tool never settled, and that one must be cancelled before its HTLC expires.

**Test.** `no_payment_is_both_paid_and_failed_wherever_the_store_is_put_back`, and the two tests after it.

**Cost.** Such a payment needs the operator. There is one new call, `EndPayment`, and nothing new is stored.
