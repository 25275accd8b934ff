# salvage-6: a lost answer makes `import commit` blame a sound store

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** The command said that the store had forgotten a commit, and that only a recovery is safe.

**Cause.** It does not allow for an exporter that finished without its answer arriving.

**Fix.** A final mark of the very attempt that is being committed is taken without that warning.

**Test.** `a_commit_whose_answer_is_lost_goes_live_and_does_not_blame_the_store`.
