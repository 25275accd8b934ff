# crash 1: a payee's long failures make `picket pay` report a paid payment as an error

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** After 126 failures of 32 KB and one success, the answer passed 4 MiB. `picket pay` and `picket payments HASH` both failed.

**Cause.** Failures were kept and answered whole. The command had the usual limit on answers, and reported an unknown error as a refusal although the
payment had begun.

**Fix.** A new failure is cut to the 256 bytes of a usual one. An old one keeps its bytes, and is answered without its update. Once a payment has
begun, every error of the command is "cannot tell".

**Test.** `little_of_a_long_failure_is_kept`, `a_long_failure_that_an_earlier_release_kept_makes_no_long_answer` and
`pay_cannot_tell_after_any_error_that_follows_the_payments_start`.

**Cost.** A `channel_update` with over 100 bytes of extensions is not learned from, and its channel is shunned instead.
