# latch 2: the upgrade renames lines that 0.5.0 has exported

Rank 3. Open. The fix of [packs 1](packs-1.md) caused it.

**Found** by an independent tester, a model.

**Showed.** Under 0.5.0 the node paid a peer's invoice that wrapped one of its own, with the same hash, and was paid for the inner one. Both ends were exported as a `rebalance`.
After the upgrade they are a `payment` and a `receipt`, with the same amounts. The manual says that lines never change.

**Cause.** The name is given as the books are read, and the new rule reads old lines too.

**Fix.** None was built. The history does not say which release wrote a line, or whether it was exported. Packs 1 was worse, since it renamed a line at any later time, and wrongly, so its fix stays.
The changelog has the step.

No rule can do both. The same records must read as a `rebalance` if 0.5.0 exported them, and as a `payment` and a `receipt` if a later release did, and an export leaves no trace.

**Test.** `known_bug_lines_that_0_5_0_exported_as_a_rebalance_are_renamed` is expected to fail. It asks of the same records the opposite of packs 1's test, so a fix must also mark them.
