# Knocks hid a stuck address

Rank 2. Partly fixed: forwarding resumes, but can take over 10 s.

**Found** by a model that tested 0.9.0. The address's zone lost the internet, or the provider stopped routing it. No payment passed, and no critical alert fired.

**Cause.** The other hosts' knocks still arrived.

**Fix.** [The address has a trial](../trial-of-the-address.md). The first forward now comes after about 14 s.

**Test.** `an_address_that_fails_its_trial_is_dark_whatever_knocks_and_relays_say`, in `crates/entry/tests/placement`. The trial's own handshakes have only been run on real clusters, by the tester's scripts.
