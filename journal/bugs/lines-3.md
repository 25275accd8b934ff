# lines 3: `invoice --private` just after a takeover prints an invoice that nobody can pay

Rank 2. Fixed.

**Found** by an independent tester, a model, on 6cbdf33.

**Showed.** With one private channel and invoices made in a loop across five takeovers, 24 of 242 had no hint. LND found no route for those.

**Cause.** Only channels whose peers were connected were named, and a call that waits out a takeover is let go just before they are.

**Fix.** Private channels whose peers are away, or that are in doubt, take the places that connected ones leave. [Sieve 2](sieve-2.md) is what that missed.

**Test.** `an_invoice_names_private_channels_whose_peers_are_away_after_the_others`, in `crates/api`, was seen to fail.

**Cost.** An invoice can name a channel whose peer stays away, which costs its payer an attempt.
