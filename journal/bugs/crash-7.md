# crash 7: a nested PSBT keeps a core busy for good

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A file of 691 bytes got no answer, and a thread went on working on it.

**Cause.** The finalizer takes twice as long for each level of a script.

**Fix.** That of [crash 3](crash-3.md).

**Test.** The same.

**Cost.** None beyond that.
