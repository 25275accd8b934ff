# noted-12: the active once ended under a reader's flood

Rank 2. Open, with no test.

**Found** by a model, in the documents of 0.9.0.

**Showed.** In one of five runs of the script of [api-13](api-13.md), the active's process had ended.

**Cause.** Unknown, since the script keeps no log. It may have been the lease's timer. It is of rank 1 if a read-only token can do it at will.

**Suggested,** and not tried. Repeat it with logs.
