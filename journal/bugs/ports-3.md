# ports 3: `rebalance` cannot fill a private channel whose LND peer has aliases on

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The peer answered `unknown_next_peer`, and the command found no route, although an invoice's hint for that channel worked.

**Cause.** The onion named the peer's alias only on a channel of the alias-only type. LND refuses the real id of any private channel once the feature is agreed.

**Fix.** The way home over a private channel is named by the peer's alias if it has given one, as invoices already do.

**Test.** `a_loop_comes_back_by_the_peers_alias_over_any_private_channel`, in `crates/api`, which failed without the fix.

**Cost.** None.
