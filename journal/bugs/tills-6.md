# tills 6: a self-payment that names neither end finds no route round a triangle

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** `SendPaymentV2` with `allow_self_payment` gave `NO_ROUTE` after no attempt. With a first channel named it was paid. `picket rebalance` names both ends.

**Cause,** as the tester read it. The search keeps one way on from each node. Each peer's best is its own channel back to us, and a loop may not leave by that one.

**Test.** `a_loop_that_names_neither_end_is_found` is expected to fail.

**No fix has been tried.** The search could be run once for each first channel.
