# tills 6: a self-payment that names neither end finds no route round a triangle

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** `SendPaymentV2` with `allow_self_payment` gave `NO_ROUTE` after no attempt. With a first channel named it was paid. `picket rebalance` names both ends.

**Cause,** as the tester read it. The search keeps one way on from each node. Each peer's best is its own channel back to us, and a loop may not leave by that one.

**Fix.** For such a loop the search keeps the two best ways from each node that come back by different channels. One of them is not the channel to leave by.

**Test.** `a_loop_that_names_neither_end_is_found`, seen to fail.

**Cost.** That search visits each node up to twice.
