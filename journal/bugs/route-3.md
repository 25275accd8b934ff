# route 3: a payee's blinded invoice crashes the active

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A blinded invoice that was signed with the payee's node key caused 44 crashes from one `picket pay`.

**Cause.** The search preferred a plain route to that key. Judging its failure then took spare blocks from zero.

**Fix.** The search leads blinded paths to an id that is no key, so no channel leads there. The subtraction is made only for invoices without such
paths.

**Test.** `one_that_a_peer_has_signed_with_its_own_key_is_paid_only_by_its_paths`.

**Cost.** None.
