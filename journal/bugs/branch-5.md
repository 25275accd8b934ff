# branch 5, 6 and 7: the ceiling miscounts the node's funds

Ranks 2, 3 and 3. Fixed.

**Found** by a tester, a model, on the real programs.

| Showed | Fix | Test |
|---|---|---|
| A batch that a takeover broke counted beside its freed coins, so every channel was refused | An open channel that lacks its funding is left out, as in the lists | Only the tester's script |
| An unconfirmed sweep counted in the wallet and in its channel | It counts once | `a_sweep_that_is_out_counts_once_among_the_funds` |
| What was paid to us over a peer's zero-conf channel passed for a promised push | A channel in use counts | `our_balance_in_a_peers_channel_counts_among_the_funds_once_it_is_in_use` |
