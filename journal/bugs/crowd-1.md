# crowd-1: with 13,000 wallets that come and go, a payment between healthy peers fails

Rank 2. Open, with no test.

**Showed** on 0.9.0. Three in ten of the wallets came and went. Each of two runs failed one payment between healthy peers, and held three or four past 10 s. The failure that was read said "channel disabled", far from any fault.

**Cause.** Untraced. It may be the lab's.
