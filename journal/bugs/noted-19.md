# noted-19: a host's disk fills by default

Rank 2. Open, with no test.

**Found** by a model, in the documents of 0.9.0.

**Showed.** History grows by 2.4 GB a day at 400 payments a second, until the node refuses payments. Anybody can add to it for free.

**Cause.** Only the operator archives it.

**Suggested,** and not tried. Archive by default, which needs a place for the files.
