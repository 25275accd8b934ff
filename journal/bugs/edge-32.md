# edge 32: limits of the graph

Rank 3. Open; no fix was attempted.

**Found** by a model's review of 0.5.0.

Only the first was reproduced. A pruned bitcoind cannot refute a false channel, since a short id names a place in a block that it has dropped. A close
that is seen late costs a failed attempt of a payment. An announcement from a slow clock, and lookups behind silent name servers, were not examined.

**Test.** `a_false_channel_in_a_pruned_block_is_kept_out` is expected to fail. Refusing all channels in pruned blocks would pass it, and leave such a node almost no graph.
