# ports 1: behind an inbound surcharge, the second of two payments that meet a fee rise finds no route

Rank 3. Fixed. It is what the fix of [plugs 4](plugs-4.md) missed.

**Found** by an independent tester, a model.

**Showed.** An LND hop with 500 ppm inbound raised its fee while two payments ran. One ended with "no route is left".

**Cause.** An attempt was excused if it fell short under both the given and the announced inbound fee. One of them is nearly always unknown, and counted as zero, so the surcharge hid the shortfall.

**Fix.** Only those that are known count. A hint for a public channel counts as a known zero, since a search takes the cheaper way and would otherwise repeat a refused route.

**Test.** `two_parts_that_meet_a_raised_fee_behind_an_inbound_fee_are_both_excused`, which gained a case that failed without the fix.

**Cost.** One entry in memory for each public channel that a hint has named.
