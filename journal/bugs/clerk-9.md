# clerk 9: two macaroons share one replay of HTLC events

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** Of two tools with macaroons from `lncli bakemacaroon`, only the first got what a takeover had hidden.

**Cause.** The replay went by the names of a macaroon's root keys, and `lncli` bakes all under one.

**Fix.** It goes by the macaroon's nonce too. Readers that share a credential also each have a place now.

**Test.** `two_macaroons_of_one_root_key_are_two_readers`.

**Cost.** None.
