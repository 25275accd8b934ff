# ops 16: a replaced host has the old quota, and stops the node when it takes over

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as "the store is full" on a store of 18 MB whose other members allowed 256.

**Cause.** Each member went by its own setting, although it holds whatever any other lets in.

**Fix.** Members give their quota when they connect, and each uses the largest that it has heard.

**Test.** `a_host_that_still_has_an_earlier_quota_works_with_the_largest`, seen to fail on 0.5.0. The script grows the store with history that waits for
an absent host, which 0.7.0 trims. A copy that grows it with open invoices is right, and is wrong on 0.5.0.

**Cost.** A lower quota holds only once all three have it. The greeting between members has one more field at its end, which 0.5.0
ignores. Other settings of a replaced host still go back.
