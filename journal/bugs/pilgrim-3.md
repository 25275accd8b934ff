# pilgrim-3: a host that is replaced at the same address keeps its old zone

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** After `members replace host-3 SAME --zone a`, zone a held two of three hosts, and the others' status said that any zone could be lost.

**Cause.** `picket.toml` won wherever the address was equal.

**Fix.** It wins only for a founder, or where the roster names no zone.

**Test.** `a_machine_that_takes_over_an_address_has_its_own_zone`.

**Cost.** The zone that a replacement was given can no longer be changed in `picket.toml`.
