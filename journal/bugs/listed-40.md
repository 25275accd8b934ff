# listed 40: a copy of LND that starts after the move can lose every channel

Rank 1. Open, as for any node's old backup.

**Found** by a model that read the manual.

**Cause.** A copy from before the mark holds commitments that the peers have signed, and that Picket then revokes. Nothing that Picket does can change that copy, or take a signature back.
Only closing those channels ends the risk.

**Test.** None is possible, since Picket takes no part. The trial `moving` shows that LND refuses the marked database.
