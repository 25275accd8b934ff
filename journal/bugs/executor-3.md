# executor 3: a live channel was dropped from `channels.json`

Rank 2. Fixed, and never released. It came with the fix of [listed 29](listed-29.md).

**Found** by a tester, a model, with LND.

**Showed** in 2 of 2 runs. A cheat confirmed during a move, the move was undone, and a reorganisation dropped the cheat. After a second move the live channel was listed as closed, and every host pruned it from its list.

**Cause.** `undo` marked the close as resolved at any depth, so the history took it as final.

**Fix.** `undo` drops an unresolved close. The channel is LND's again, and LND lists it.

**Test.** `a_move_that_is_undone_files_no_close_that_a_reorganisation_could_undo`.

**Cost.** `picket channels --closed` no longer shows such a close. The books keep its lines.
