# A takeover restarts a forward's 90 s

No bug. A model raised it as a lead, by reading.

The manual promises a forward 90 s for its peer *after a takeover*, and a tool 90 s from each question. Counting from the HTLC's arrival would fail accepted payments for the
cluster's own trouble, and bring back [route-1](route-1.md). However many takeovers come, the wait ends by the chain: three blocks before the outgoing HTLC would
expire, which is at least 40 before the incoming one does. So it risks no money, and closes no channel.

**Test.** `takeovers_that_keep_restarting_a_wait_never_carry_a_forward_near_its_expiry`.
