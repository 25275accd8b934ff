# store 14: two members that crash together end their pact

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as a wait for an operator after a later power loss.

**Cause.** The parent kept the pact, but not that it was due, so both new processes took it for a goodbye.

**Fix.** The parent's memory says whether the pact was due. The next process then counts the third as missing for that long, until
it is heard from.

**Test.** `a_pact_outlasts_a_crash_of_both_its_members`, seen to fail without the fix. The script is right.

**Cost.** None. That memory never passes between releases.
