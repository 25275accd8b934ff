# purse 1: a frozen acceptor that called through a standby keeps its seat

Rank 3. Open.

**Found** by an independent tester, a model, in the fix of [api 5](api-5.md).

**Showed.** A tool that held `ChannelAcceptor` through a standby was stopped with `SIGSTOP`. Every rival got `ALREADY_EXISTS`. The same tool on the active gave way at the first try.
By reading, the seat is freed once a peer's offer has gone unanswered for 15 s, and been refused.

**Cause.** The active pings only its own caller, which is the standby, and that answers.

**Fix.** None has been tried. The standby would have to ping its own caller.

**Test.** None yet.
