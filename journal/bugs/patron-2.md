# patron 2: `picket open` goes on for 15 s after it was killed

Rank 2. Fixed.

**Found** by a tester, a model. The command's link dropped, and its channel opened when a slow peer answered 11 s later.

**Cause.** A command's stamp stood in for the `PING`, and lasts 15 s.

**Fix.** A stamped call needs both. Only a standby's copy skips the `PING`, which that standby has sent.

**Test.** `a_commands_stamp_is_no_sign_that_it_still_waits`, seen to fail.

**Cost.** One round trip.
