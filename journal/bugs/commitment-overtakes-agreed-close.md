# A block just after a takeover lets our commitment replace an agreed close

Rank 3. Fixed.

**Found** by a model, when `a_forced_close_leaves_the_agreed_one_whose_last_signature_was_lost` failed once under load.

**Cause,** by reading. The mempools get one block to show an agreed close. A successor could review once at its old tip, so that block came before any look.

**Fix.** They also get 3 s. Such a channel has no HTLC pending.

**Test.** Only that one, which meets the race by chance.
