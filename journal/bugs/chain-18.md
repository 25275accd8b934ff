# chain 18: after a reorganisation, a replaced sweep cancels a withdrawal

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a confirmed withdrawal of 5,000,000 sat whose address got nothing.

**Cause.** A revived claim was raised without a look at what spent it. A replacement's fee also left out the descendants that it
evicts. And if the close was reorganised out too, its sweep was dropped and made anew, under another id.

**Fix.** A claim that a payment descends from is kept as it is, also while its close is out of the chain, and so are its coins.
One with a deadline is raised from 8 blocks before that, or 4 if it pays the estimate. It then pays for its descendants, and the
payment stays logged and raises the alert for refused transactions.

**Test.** `a_revived_sweep_leaves_the_withdrawal_that_spends_it` and
`a_sweep_that_is_reorganised_out_with_its_close_is_not_made_anew_under_a_withdrawal`, both seen to fail without the fix.
`a_revived_timeout_evicts_the_withdrawal_that_spends_it_only_to_meet_its_deadline` also passes on 0.5.0: it guards against never
replacing. The script is right.

**Cost.** A withdrawal can still be cancelled, with an alert, to save an HTLC. Raising the claim through the payment's change
would avoid even that, and was not tried.
