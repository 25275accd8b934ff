# calls 9: `bos` counts a closed channel twice

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** The coins of a confirmed close by agreement were both in the wallet and in `closing_balance`.

**Cause.** `PendingChannels` gave the channel's whole balance for 100 blocks.

**Fix.** Once the close has confirmed, it gives only what is still owed.

**Test.** `a_confirmed_close_by_agreement_is_not_listed_as_forced`.

**Cost.** None.
