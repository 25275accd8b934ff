# drill 3: `/health/standby` passes while that host's store member is empty

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A replaced host's member could not copy the store, the gate opened after 0.2 s, and the next replacement left one copy.

**Cause.** The gate looked only at the instance, which reads from the other members.

**Fix.** Each request asks the host's own member, which must be a full part of the quorum.

**Test.** `the_gate_for_the_next_host_needs_a_whole_member_and_room_on_the_disk`.

**Cost.** The check takes a call to the member, and 0.9 s if that is frozen.
