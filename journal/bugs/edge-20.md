# edge 20: `picket store status` advises a command that is then refused

Rank 3. Fixed.

**Found** by a model that read the project's own documents.

**Showed.** An emptied member, or a new one with an address that the others do not yet know, advised `confirm disk-not-restored`.

**Cause.** The advice went by the kind of wait alone.

**Fix.** A member that has seen no election now says to bring the missing host back with this one's address, and otherwise names the runbook for lost data. `picket status` already tells the two levels of disk shortage apart (`Space::trouble`).

**Test.** `an_operator_can_go_on_from_one_disk` checks the advice of the wiped member, and fails with the earlier program.

**Cost.** None.
