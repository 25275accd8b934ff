# core 8: accepted payments can be failed after 10 s without room

Rank 2. Partly fixed.

**Found** by the independent check, and listed by a model.

**Fix.** Since [record 9](record-9.md) a backlog waits for as long as its line moves.

**What stays.** A line that stands still for 10 s is failed. Nothing tells HTLCs that end a second later from those that are held for hours, so any bound
fails some, and with none a jammed channel would hold every payer until expiry. Going past the limit would risk money.

**Test.** `a_backlog_outlasts_a_receiver_that_takes_eleven_seconds` is expected to fail.
