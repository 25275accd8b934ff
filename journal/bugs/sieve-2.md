# sieve 2: an invoice that is made just after a takeover names only channels whose peers are long gone

Rank 3. Fixed. It is what the fix of [lines 3](lines-3.md) missed.

**Found** by an independent tester, a model.

**Showed.** One peer had eight private channels and was gone. Another had a smaller one, and was there. Across takeovers that ended its connection, 20 of 172 invoices named only the eight.

**Cause.** All channels that were not active were ordered by their balance alone.

**Fix.** Those whose peers count as absent come last.

**Test.** `an_invoice_names_private_channels_whose_peers_are_away_after_the_others`, in `crates/api`, now has such a peer, and was seen to fail.

**Cost.** None. A peer that has only just left cannot be told from one that is reconnecting.
