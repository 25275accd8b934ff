# console 4: the page's wallet leaves out our own change

Rank 2. Fixed.

**Found** by a tester, a model, on 0.8.0.

**Showed.** A withdrawal of 0.001 BTC lowered the figure by 1 BTC until it confirmed.

**Cause.** The page showed only confirmed coins.

**Fix.** It shows the confirmed, the unconfirmed and the leased together, from `WalletBalance`'s own code, and says how much is not free.

**Test.** That of [console 3](console-3.md).

**Cost.** None.
