# calls 1: a revoked interceptor keeps its seat, and its rulings count

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A tool that had stopped reading held every forward 20 s after its revocation, kept a new tool out, and then failed 71 forwards.

**Cause.** The check for a lapse was part of the answer's body, which the server polls only while the caller reads. Rulings were not checked at all.

**Fix.** A task for each stream watches for its end, and drops the body and its place in the budget. Each frame of a two-way call is checked against
the credential. The same reading showed that queued questions were sent however late: one that is 30 s old is now dropped, and a tool that takes none
for 30 s is cut off.

**Test.** `a_revoked_tool_that_does_not_read_rules_no_more_and_loses_its_seat`, and
`a_tool_that_does_not_read_is_cut_off_and_never_gets_the_questions_that_waited`.

**Cost.** After a stalled tool is cut off, forwards go on unasked, as after any tool leaves, unless their peer needs an interceptor.

**Left.** A question that is already in the connection's buffers cannot be called back.
