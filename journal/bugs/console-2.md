# console 2: a payer buys a dear channel's balance at a sibling's price

Rank 1. Fixed.

**Found** by a tester, a model, with LND.

**Showed.** A payer named an empty channel at 100 ppm. 1,000,000 sat left by the one at 2,500 ppm, for 101 sat in place of 2,501. LND refuses that forward.

**Cause.** A forward that moved had to fit the sibling's bounds, but not its fee or its expiry delta.

**Fix.** It passes the same check as a forward that names the sibling, with the same grace for a policy that has just changed. Otherwise it fails for the named channel's lack of room.

**Test.** `a_sibling_carries_only_what_meets_its_own_policy`. It replaces a test that required the old price.

**Cost.** Channels with one peer stand in for each other only as far as their fees allow.
