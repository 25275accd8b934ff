# A standby cannot tell whether its source takes broadcasts

Rank 2. Fixed.

**Found** while making every host try its calls.

**Cause.** bitcoind checks its whitelist by the method that a request names, and Core has no call that lists it. So the only test is to name
`sendrawtransaction` or `submitpackage`. An instance without an epoch may only test its reach, and the lab's capture counts any request that names
either as a broadcast.

**Fix.** A standby names both, with no transaction, which only tests its reach. It was left open until after 0.9.0 for fear of weakening the capture. That now
excuses only the exact text of a whole trial, so one that a packet cuts off still counts as a broadcast. A superseded instance is caught for any call, as before.

**Test.** `a_standby_names_each_call_that_fails_and_sends_no_transaction` in `crates/chain/tests/chain/sources.rs`, and `only_a_whole_trial_is_no_broadcast` in `lab/testbed`.

**Cost.** Two more calls from each standby in 30 s.
