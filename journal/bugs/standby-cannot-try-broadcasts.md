# A standby cannot tell whether its source takes broadcasts

**Found** while making every host try its calls.

**Cause.** bitcoind checks its whitelist by the method that a request names, and Core has no call that lists it. So the only test is to name
`sendrawtransaction` or `submitpackage`. An instance without an epoch may only test its reach, and the lab's capture counts any request that names
either as a broadcast.

**Fix.** None. A trial with no transaction would be harmless, and is one line. But `a_standby_names_each_reading_call_that_fails_and_makes_no_other` requires the
opposite of the test below, and the capture would have to excuse requests by their arguments, which a packet may cut off. That would weaken the check that a superseded
instance is silent. It matters only if hosts have different sources or credentials. The instance tries both calls as soon as it takes over, and then uses
its fallback and raises the alert.

**Test.** `a_standby_names_a_forbidden_call_that_broadcasts` in `crates/chain/tests/chain/sources.rs` is expected to fail.
