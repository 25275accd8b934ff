# listed 29: between stopping LND and `commit`, neither program claims on chain

Rank 1, and only if the operator leaves a move unfinished for a channel's whole delay. Left open on purpose.

**Found** by reading, by a model.

**Why it stays.** A move has no pending HTLC, so only a penalty can be due. The penalty itself would be safe from any state, but the way to it is not. The trial is safe because no
shard owns the channels. An undo would drop a claim that is under way, and leave its proceeds in a cluster that the operator then abandons.
Both `commit` and `undo` lead to the penalty, and a close during the move raises an alert that says so.

If it is built, it should take only confirmed breaches and use no shard, as recovery does.

**Test.** `cheats_from_before_the_import_that_confirm_during_the_trial_are_punished_whole` has the penalty after a commit.

**Expected to fail.** `known_bug_a_close_during_the_trial_of_a_move_is_not_enforced`. It has only the shard, so a fix that uses none must replace it.
