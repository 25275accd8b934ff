# crash 6: each failed payment can leave 4.2 MB of history

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** Four failed payments left 17 MB on each host.

**Cause.** That of [crash 1](crash-1.md).

**Fix.** The same.

**Test.** `little_of_a_long_failure_is_kept`.

**Cost.** None beyond that.
