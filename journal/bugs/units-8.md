# units-8: the package lacks the changelog that its runbook says to read

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** The runbook's link was dead.

**Cause.** Only `docs/` was copied.

**Fix.** The package holds the changelog, and its pages link to that.

**Test.** The tester's script is now right. The project has no test of its own for this yet.

**Cost.** None.
