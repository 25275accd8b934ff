# upstream 3: a hop that is down uses up a payment's attempts

Rank 2. Fixed.

**Found** by a tester, a model, from a report about Core Lightning.

**Showed.** A peer with 150 cheap ways to the payee answered `temporary_node_failure`. All 128 attempts went through it, and another peer's sound way was never tried.

**Cause.** A node's failure counted against one way into it and one way out.

**Fix.** As BOLT 4 advises, no route goes through that node for a minute, or until an HTLC has passed it. It can still be paid.

**Test.** `a_node_that_says_that_it_is_down_is_not_routed_through_for_a_minute_but_can_be_paid`.

**Cost.** If it is the only way, payments find no route for that minute. `ResetMissionControl` ends that.
