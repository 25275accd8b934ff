# While the address was stuck, an active with no uplink kept the lease for 30 s

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. The first forward came after 33 to 39 s.

**Cause.** That handover waited for a move's first 30 s, since the active's uplink holds up no payment behind relays. With stopgaps it does.

**Fix.** It waits for 3 s. **Test.** `a_move_counts_as_mending_until_what_waited_has_left_or_peers_are_dialled_without_it` in `crates/entry/tests/placement`, which expected the 30 s before.

**Cost.** An active that has lost its uplink now also hands over during a slow move that would have succeeded.
