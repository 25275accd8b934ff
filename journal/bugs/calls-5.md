# calls 5: a reader that hangs up at a standby ends everyone's streams there

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** After a few hang-ups with 100 new streams each, an interceptor lost its seat.

**Cause.** All shared one connection to the active, whose HTTP/2 library ends one with over 20 calls that were cancelled before it took them up.

**Fix.** It allows 1,024. Each rank of token has its own connections, and so have two-way streams.

**Test.** `a_reader_that_hangs_up_at_a_standby_ends_no_other_readers_stream`.

**Cost.** A few more connections between hosts.
