# salvage-6: a lost answer makes `import commit` blame a sound store

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** The command said that the store had forgotten a commit, and that only a recovery is safe.

**Cause.** It does not allow for an exporter that finished without its answer arriving.

**Fix.** Not attempted.

**Test.** None yet.
