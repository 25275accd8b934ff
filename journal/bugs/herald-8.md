# herald-8: a small raise of a splice reached no mempool

Rank 3. Fixed.

**Found** by a tester, a model. A raise from 20 to 20.9 sat/vB succeeded, and bitcoind refused it.

**Cause.** Only BOLT 2's least step was asked for. Up to Bitcoin Core 29 a replacement must pay 1 sat/vB more.

**Fix.** The operator's raise must too, and the refusal names the least rate.

**Test.** `a_raise_of_less_than_a_sat_per_vbyte_is_refused_with_the_least_rate` in `crates/node`.

**Cost.** None. A replacement that is smaller than the splice it replaces, or whose peer pays less, can still fall short.
