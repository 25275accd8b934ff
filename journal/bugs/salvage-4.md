# salvage-4: Core Lightning does not close a refuted channel that moved in

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** Our balance stayed locked, and `picket status` exited 0.

**Cause.** Probably that the peer drops our `error`, which comes behind the old `channel_reestablish`.

**Fix.** Not attempted.

**Test.** None yet.
