# The last host never noticed that the routed address had gone

Rank 2. Partly fixed: forwarding resumes, but can take over 10 s.

**Found** by a model that tested 0.9.0. With two hosts down, the address was lost. The active never ran the move command, and dialled nobody.

**Cause.** With nobody to knock, all quiet was excused. **Fix.** [The address has a trial](../trial-of-the-address.md), and one that has failed excuses nothing.

**Test.** `the_last_host_asks_again_for_an_address_that_fails_its_trial`, in `crates/entry/tests/placement`.
