# tills 7: an `open` is funded after the minute that "cannot tell" says to wait

Rank 1. Fixed. It was a hole in the fix of [edge 24](edge-24.md).

**Found** by an independent tester, a model.

**Showed.** With 400 dials queued and a frozen standby, `picket open` could not tell. Nothing was listed after 62 s, and 18 s later the node funded
5,000,000 sat. An operator who repeated it, as advised, would have had two channels.

**Cause.** The call's stamp was checked, and the call then waited without limit for one of the threads that it shared with dials. Withdrawals could queue in the same way.

**Fix.** Openings and withdrawals have 64 threads of their own, and never wait for one.

**Test.** `an_opening_or_a_withdrawal_starts_at_once_or_is_refused`, which failed first.

**Cost.** The 65th at one time is refused. Before, it waited.
