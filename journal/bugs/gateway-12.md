# After a lossy host, one with a wrong MTU kept the address for 15 s

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. The slowest payments took 33 and 41 s.

**Cause.** Narrow connections got 15 s to recover whenever any host was avoided, for any reason. **Fix.** Only those do that stalled within 15 s of leaving a host for its stalls.

**Test.** `a_narrow_entry_is_left_as_soon_while_another_host_is_still_avoided`, in `crates/entry/tests/placement`.
