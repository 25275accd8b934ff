# A channel stayed among the closes after its cheat was undone

Rank 3. Fixed, and never released. It is what the fix of [bailiff 2](bailiff-2.md) left.

**Found** by a model that read that fix.

**Showed** in a test of the chain service. A cheat confirmed during a move, a reorganisation undid it, and the move was committed. The open channel was still listed as a close, whose balance counted as awaited.

**Cause.** Only a channel's enforcer rewrites its close, and an open channel has none.

**Fix.** A close that has left the chain, of a channel that nothing enforces, is dropped. That takes format level 2, whose record for filed closes it uses.

**Test.** `a_channel_that_goes_live_once_its_cheat_is_undone_is_not_among_the_closes`.

**Cost.** None.
