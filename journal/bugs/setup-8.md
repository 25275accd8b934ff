# setup 8: `picket seed check` takes any machine with the package for a host

Rank 3. Open, and not tried.

**Found** by a tester, a model, on 0.7.0. An ordinary user may not look into `/var/lib/picket`, and the check takes that for a store. `sudo` is the way round.
A test would need a second user.
