# The routed address stayed at a host where no connection could begin

Rank 2. Partly fixed: forwarding resumes, but can take over 10 s.

**Found** by a model that tested 0.9.0. That host's router dropped what it sent from the address, and all nodes were started.

**Cause.** Only established connections were weighed.

**Fix.** [The address has a trial](../trial-of-the-address.md). After a failed trial, each other host gets the address once.

**Test.** `an_address_that_fails_its_trial_is_dark_whatever_knocks_and_relays_say`, in `crates/entry/tests/placement`. The trial's own handshakes have only been run on real clusters, by the tester's scripts.
