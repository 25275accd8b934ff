# A container on a standby's host was taken for proof that the address was there

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. A monitor there made the move command run 20 times in 40 s, and hid a stuck address.

**Cause.** Every host has the address on `lo`, and any stranger's packet was a proof. **Fix.** Where a knock can come, only a knock or a channel peer proves a move.

**Test.** `a_stranger_on_another_host_proves_no_move_that_a_knock_can_prove`, in `crates/entry/tests/placement`.
