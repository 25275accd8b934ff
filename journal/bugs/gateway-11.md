# After an anycast address's routes returned, forwarding waited for TCP's backoff

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. It took 20 s more after 38 s with no route.

**Cause.** Connections were hurried only when the hosts' own addresses had been cut off too.

**Fix.** [The address has a trial](../trial-of-the-address.md). When it passes again, stalled connections are hurried.

**Test.** `an_address_that_fails_its_trial_is_dark_whatever_knocks_and_relays_say`, in `crates/entry/tests/placement`. The trial's own handshakes have only been run on real clusters, by the tester's scripts.
