# sweep 3: a close that fell out of the mempool cannot be forced, though the command succeeds

Rank 2. Fixed.

**Found** by a tester, a model, on the real programs. A close to cold storage was evicted. `close --force` said `closing` and did nothing, and no alert came.

**Cause.** A second closure was ignored, and the alert counted only the wallet's attempts.

**Fix.** `--force` replaces an agreed close that no mempool holds, and is refused aloud while one does. It tests the channel's flag of doubt itself, since a closed
channel is otherwise never said to be in doubt. The alert counts attempts, handed fundings and closes in one place.
The first fix asked `getrawtransaction`. A tester, a model, showed that with `txindex` this also finds a close of a stale block, so it asks for the output's spender.

**Test.** `an_agreed_close_can_be_forced_but_not_in_doubt`, `whatever_is_evicted_returns_or_raises_the_alert`.

**Cost.** A script that forces a channel whose agreed close is in the mempool now gets an error. The event is one that 0.7.0 applies.
