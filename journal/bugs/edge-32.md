# edge 32: limits of the graph

Rank 3. Open; no fix is possible on the calls that the node has.

**Found** by a model's review of 0.5.0.

Only the first was reproduced. A pruned bitcoind cannot refute a false channel, since a short id names a place in a block that it has dropped. A close
that is seen late costs a failed attempt of a payment. An announcement from a slow clock, and lookups behind silent name servers, were not examined.

`gettxout` needs a transaction's id, which an announcement lacks and only the block has. `getblockfrompeer` could fetch it, but the graph's channels are in tens of
thousands of blocks, and each false one would make bitcoind download another. A cap on unproved channels would be filled by whoever comes first.

**Test.** `a_false_channel_in_a_pruned_block_is_kept_out` is expected to fail. Refusing all channels in pruned blocks would pass it, and leave such a node almost no graph.
