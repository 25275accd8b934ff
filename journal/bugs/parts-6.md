# parts 6: `pay` blames the payee for the node's own old tip

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** Five blocks were found while bitcoind was out of reach. The payee refused the attempt's expiry, which ended the
search.

**Cause.** The search took the tip whether or not it was fresh, and did not read the height in the refusal.

**Fix.** It waits for a fresh tip. If the payee's height shows that the expiry was too near, it waits until our own tip has caught
up, and tries again. The payee's height never sets an expiry.

**Test.** `no_attempt_takes_its_expiry_from_a_stale_tip` and
`a_payee_that_is_ahead_of_our_tip_is_tried_again_once_we_have_caught_up` fail without the fix.

**Cost.** A payee that names a false height makes the payment fail at its timeout, and not at once.
