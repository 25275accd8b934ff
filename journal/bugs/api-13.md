# api 13: the read-only token can take all of the active's memory

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** Two connections with unfinished requests held 1,970 MB.

**Cause.** Requests were buffered with no deadline and no shared bound.

**Fix.** A request has 10 s. Readers and operators each have a budget of calls, and of bytes in large requests and unread answers.

**Test.** `a_readers_unfinished_requests_are_refused_and_keep_no_operator_out` and
`unread_answers_keep_out_large_messages_only_and_only_while_they_last` failed with the fix taken out. The script is right.

**Cost.** Past 4,096 calls or 128 MiB, calls get `RESOURCE_EXHAUSTED`. One reader can use up what other readers need.
