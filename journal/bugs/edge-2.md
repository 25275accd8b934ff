# edge 2: HTLCs too small to claim are lost in a spike

Rank 1. Open; no fix is possible.

**Found** by a model's review of 0.5.0.

**Showed.** An HTLC of 20,000 sat is not taken back at 100 sat/vB.

**Cause.** Its timeout, with a coin and change, is about 277 vB, or 27,700 sat. Claiming it loses more than leaving it. Every amount has such
a rate, the rate at expiry is unknown when the HTLC is offered, and it cannot be withdrawn before then.

**Picket's own part** is the allowance, `channels.max_unclaimable_sat`. Any allowance above nothing can be lost, and nothing stops all
forwards. It was left alone, as it already fails honest payments at high fees ([the figures](../unclaimable-htlcs.md)).

**A lower default was tried:** loans of 10 HTLCs in place of 30, which lowers one channel's bound at 100 sat/vB from 1,110,000 sat to 370,000. [The rush's busiest
routers](edge-1.md) failed none of 5,896 payments. But `twenty_honest_payments_that_take_fifteen_seconds_all_go_at_once` failed: a small node would refuse honest payments
again. The default was left.

**Test.** `a_small_htlc_is_taken_back` is expected to fail.
