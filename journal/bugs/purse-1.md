# purse 1: a frozen acceptor that called through a standby keeps its seat

Rank 3. Fixed.

**Found** by an independent tester, a model, in the fix of [api 5](api-5.md).

**Showed.** A tool that held `ChannelAcceptor` through a standby was stopped with `SIGSTOP`. Every rival got `ALREADY_EXISTS`. The same tool on the active gave way at the first try.
By reading, the seat is freed once a peer's offer has gone unanswered for 15 s, and been refused.

**Cause.** The active pings only its own caller, which is the standby, and that answers.

**Fix.** The host that takes the call names itself and a number for its caller in a header. When a rival comes, the active also has that host ping that
caller. A standby that hung up on a slow tool by itself was turned down: with the seat empty, the settings alone would decide.

**Test.** `a_frozen_process_gives_way_before_any_channel_is_offered` now also calls through a standby, and failed first.
`a_tool_that_runs_behind_a_standby_keeps_its_seat_until_it_leaves` covers the other side. The tester's script is right.

**Cost.** One request between hosts for each rival. Behind a standby of 0.5.0 a frozen tool still keeps its seat until it has left a question unanswered.
