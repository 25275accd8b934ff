# listed 29: between stopping LND and `commit`, neither program claims on chain

Rank 1, if the operator left a move unfinished for a channel's whole delay. Fixed.

**Found** by reading, by a model.

**Cause.** Only a shard had a close enforced, and no shard owns a channel until the move is live. A move has no pending HTLC, so only a penalty can be due.

**Fix.** From `prove` on the chain service guards the channels itself. It takes one up only once a block has a revoked commitment of it, and never broadcasts ours, so an old
state can do no harm. The books get that channel's opening balance with the penalty. Nothing new is stored. Before `prove` the channels are LND's alone, and it can be started.

**Wrong guess.** We first left it, because an undo drops a claim that is under way and leaves its proceeds in an abandoned cluster. But that cluster has LND's coins anyway, and
LND must already cope with a watchtower that spends the same outputs. That was not tried with a real LND.

**Test.** `cheats_from_before_the_import_that_confirm_during_the_trial_are_punished_whole` and `a_move_that_is_undone_in_the_middle_of_a_penalty_leaves_the_books_right`.
Both failed before. The first used to demand that nothing was broadcast until `commit`.

**Cost.** A second copy of each channel in memory, until the move ends.
