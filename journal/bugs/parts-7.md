# parts 7: idle connections evict the channel acceptor

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** 300 idle connections with the read-only token ended the acceptor's stream.

**Cause.** A connection was as idle as its last request was old, so the longest stream went first.

**Fix.** A call counts until its answer ends. Connections with no call for 10 s go first, then those of the weakest token, and
among those the ones with no call in progress.

**Test.** `idle_callers_do_not_evict_the_channel_acceptor`.

**Cost.** A burst of 256 connections with the admin token can end readers' streams.
