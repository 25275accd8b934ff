# listed 38: no fixture had a PSBT funding, a held payment or a keysend

A gap in the tests. Partly closed.

**Found** by a model that read the notes on 0.7.0.

**Fix.** The real 0.7.0 wrote `0.7.0-level-2`. It has an open channel and an unpublished one from PSBTs, a held payment, a keysend, a macaroon and a revoked one.
Today's program must give the same answers, honour and refuse those macaroons, close each channel, and claim the held payment on chain.

**Test.** `a_cluster_of_0_7_0_with_psbt_fundings_a_held_payment_a_keysend_and_macaroons`. In `rolling.rs`, standbys of 0.7.0 take all of that over from today's active.

**Left.** The notes also said that three rules of doubt had no model, and did not name them. `doubted_htlc_model.rs` has since gained five, which may not be those.
