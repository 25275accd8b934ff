# calls 6: one malformed read breaks others' calls for 10 s

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** After a `GetNodeInfo` with 200,000 letters, withdrawals through that standby were made and answered `UNAVAILABLE`.

**Cause.** The error quoted the field, and a header of that size ended the shared connection at each repeat.

**Fix.** A long error keeps only its start and its end. Readers also have [connections of their own](calls-5.md).

**Test.** `an_error_that_quotes_a_long_field_comes_back_through_a_standby`.

**Cost.** None.
