# edge 32: limits of the graph

Rank 3. Open; no fix was attempted.

**Found** by a model's review of 0.5.0.

None was reproduced. A pruned bitcoind cannot refute a false channel, since a short id names a place in a block that it has dropped. A close
that is seen late costs a failed attempt of a payment. An announcement from a slow clock, and lookups behind silent name servers, were not examined.
