# A starved run of `grey` counted 18,932 payments as lost

Not a fault of the node. `accepted_lost` counts a payment that is still open when the drain ends.

**Traced** by a tester, which was a model, on `be3138d2`. `grey.toml` ran at half size, with a drain of 330 s in place of 70.
The lab and all hosts shared one core of a crowded machine until 177 s, which is about when the usual drain ends.

| When | Open payments |
|---|---|
| The load's end, at 110 s | 18,359 |
| 171 s | 18,560 |
| 207 s, with all cores back | 70 |
| The end | None |

`accepted_lost`, `balance_mismatches`, `honest_channels_closed` and every other count of safety were 0, through four takeovers. The node failed
10 payments back, and every connection ended once. The lab called the run invalid, as it does any in which it starts over 1% of the payments late.
The first run's record was not kept, so this shows that starving is enough for such a count, and no more.

**Test.** None: the lab's verdict was right.
