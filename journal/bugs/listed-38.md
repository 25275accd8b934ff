# listed 38: no fixture had a PSBT funding, a held payment or a keysend

A gap in the tests. Closed.

**Found** by a model that read the notes on 0.7.0.

**Fix.** The real 0.7.0 wrote `0.7.0-level-2`. It has an open channel and an unpublished one from PSBTs, a held payment, a keysend, a macaroon and a revoked one.
Today's program must give the same answers, honour and refuse those macaroons, close each channel, and claim the held payment on chain.

**Test.** `a_cluster_of_0_7_0_with_psbt_fundings_a_held_payment_a_keysend_and_macaroons`. In `rolling.rs`, standbys of 0.7.0 take all of that over from today's active.

**Models.** The notes also said that three rules of doubt had no model, and did not name them. `doubted_htlc_model.rs` has five for one HTLC. `retried_payment_model.rs` has those for a payment
that a doubt finds in flight, and finds [stale 2](stale-2.md), [tier 1](tier-1.md), [usher 1](usher-1.md) and [chase 2](chase-2.md) when each one's rule is left out. It found nothing new.
The cluster's simulation has no chain, and still lacks these rules.
