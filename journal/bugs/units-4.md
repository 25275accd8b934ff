# units 4: a machine that was replaced takes the lease when it boots

Rank 2. Fixed, but for a rebuild without a quorum.

**Found** by an independent tester, a model.

**Showed.** The old host 3 followed the log unseen, and won a takeover. No command then found an active.

**Cause.** The store's client port and the two mesh ports served any certificate of the authority, and those never expire.

**Fix.** The one TLS configuration of all four ports also requires the certificate to name an address in `cluster.hosts`. The
runbook says to wipe the old machine.

**Test.** `a_machine_that_was_replaced_at_another_address_is_turned_away`.

**At the same address** the two could not be told apart, since both had a good certificate for it. `picket members replace` now gives the successor's certificate the
seat's next generation, and the [roster](../changes-of-members.md) says which one counts. `a_machine_that_was_replaced_at_the_same_address_is_turned_away` shows it.

**Left.** A machine that is rebuilt without that command, for lack of a quorum, shares the old one's standing until it is replaced.
`so_is_one_that_was_rebuilt_without_a_quorum` is expected to fail.

**Why the store cannot mend that by itself.** A rebuilt machine has the old one's key and an empty disk. So does the old machine after its disk was emptied, which must need nobody. Raising the seat's generation
would shut out both, since only the authority's key can issue a certificate for the next, and no host has that key. The manual now ends a rebuild with `picket members replace`.
