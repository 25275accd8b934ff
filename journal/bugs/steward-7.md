# steward-7: `picket start` is missing from `picket actions`

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** The list has the stop, and not the start.

**Cause.** That call takes a way through the API of its own, which records nothing.

**Fix.** Not attempted.

**Test.** None yet.
