# trace 5: with many channels to a peer, forwards missed the one with the balance

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** With 120 channels, over half of the forwards failed as `no-balance`.

**Cause.** Only 32 siblings were tried, at random.

**Fix.** For a forward that would fail, only siblings that have its balance count towards the 32. A blinded forward that names a node looks at all.

**Test.** `the_one_sibling_with_the_balance_is_found_among_many`.

**Cost.** A failure for lack of balance reads the balance of each of the peer's channels. That was not timed.
