# An anycast address with no route was called healthy

Rank 2. Partly fixed: forwarding resumes, but can take over 10 s.

**Found** by a model that tested 0.9.0. No payment passed in 45 s, and `picket entry` exited 0.

**Cause.** A host carried if its relay answered.

**Fix.** [The address has a trial](../trial-of-the-address.md). The first forward now comes after about 14 s. One host with no route is still shown as carrying while others have one.

**Test.** `an_address_that_fails_its_trial_is_dark_whatever_knocks_and_relays_say`, in `crates/entry/tests/placement`. The trial's own handshakes have only been run on real clusters, by the tester's scripts.
