# bursar-4: `picket connect` ignores a second address

Rank 3. Fixed from level 5.

**Found** by an independent tester, a model.

**Showed.** A connected peer's address was given with a typo, and then rightly. After it restarted, only the first was dialled.

**Cause.** The operator's first word was kept as if a dial had proved it, and later ones were dropped.

**Fix.** The latest is kept too, and dialled second. Replacing the first would let a typo drop an address that works.

**Test.** `an_address_that_corrects_a_typo_is_kept_too`.

**Cost.** A stored field, `PeerField::Suggested`. Below level 5, run `connect` again while the peer is away.
