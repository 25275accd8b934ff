# wire 3: `rebalance` cannot fill a private channel that Core Lightning opened

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The peer answered `unknown_next_peer` in every run.

**Cause.** The last hop of a loop named the alias that we chose. A peer forwards only by its own.

**Fix.** The search keeps one id for both directions, by which it stops a loop from returning by its first hop. The route that it
finds then gets the peer's alias, also in `QueryRoutes` and `BuildRoute`. Searching by peers' aliases would not do: two peers may
choose the same.

**Test.** `a_loop_comes_back_by_the_alias_that_the_peer_chose` fails without the fix.

**Cost.** None.
