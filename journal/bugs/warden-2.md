# warden-2: a recovery did not read an arbiter's deposits

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** One host was away, and the other two were then lost. A cheat kept an HTLC of 2,000,000 sat that only the arbiter's copy described.

**Cause.** Of each copy, only `node/history` was searched.

**Fix.** Every segment and run of HTLCs under `store/deposits` is decrypted and searched too, whether or not that copy's log names it.

**Test.** `a_cheats_htlc_is_found_in_an_arbiters_segment_or_run`.
