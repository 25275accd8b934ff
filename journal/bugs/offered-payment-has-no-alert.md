# A payment that was offered to an absent peer in doubt raised no alert

Rank 3. Fixed. It is what the fix of [curator 3](curator-3.md) left.

**Found** by a tester, a model.

**Showed.** The payment stayed in flight with no alert until its deadline was near, and `picket end-payment` said that no payment with its hash had an unknown outcome.

**Cause.** Both covered only payments of which no HTLC is known.

**Fix.** It raises the alert after 90 s too. `end-payment` still refuses it, since the peer may claim the HTLC, and now says so.

**Test.** `so_does_one_that_was_offered_to_an_absent_peer_but_only_that_peer_or_a_close_ends_it`.

**Cost.** The alert lasts until the peer returns or the channel's close is final.
