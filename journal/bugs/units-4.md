# units 4: a machine that was replaced takes the lease when it boots

Rank 2. Partly fixed: not at the same address.

**Found** by an independent tester, a model.

**Showed.** The old host 3 followed the log unseen, and won a takeover. No command then found an active.

**Cause.** The store's client port and the two mesh ports served any certificate of the authority, and those never expire.

**Fix.** The one TLS configuration of all four ports also requires the certificate to name an address in `cluster.hosts`. The
runbook says to wipe the old machine.

**Test.** `a_machine_that_was_replaced_at_another_address_is_turned_away`.

**Cost.** A host at a new address becomes a standby only once another host's file has that address.

**Left.** A machine that was replaced at the same address cannot be told from its successor: both have a good certificate for that address. Telling them apart needs
a list of revoked certificates that all hosts share before the store is up, which is a new stored format. That is reasoning; nothing was built.
`a_machine_that_was_replaced_at_the_same_address_is_turned_away` is expected to fail.
