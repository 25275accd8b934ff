# steward 3: LND's disk was lost in the trial, and no command could get the money

Rank 2. Fixed, at the price of closing the channels.

**Found** by a tester, a model, on 0.7.0. `undo` and `commit` need LND's database, and `picket recover` found no channel in Picket's.

**Fix.** `--old-data` takes the channels of a move that has not ended. To commit without a final mark stays refused, since nothing shows that LND is gone.

**Test.** `the_channels_of_a_move_that_never_ended_are_recovered`.
