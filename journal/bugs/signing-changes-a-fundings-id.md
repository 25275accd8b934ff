# `fund --no-publish` takes an input whose signing changes the id

Rank 1. Fixed.

**Found** by a tester, a model, by reading. The commitments would have spent a transaction that never exists.

**Cause.** A script that is not all pushes passed for none.

**Fix.** An input's script must be empty, or just the push of its segwit program.

**Test.** `a_funding_is_refused_if_no_mempool_takes_it_or_signing_would_change_its_id`.

**Cost.** None.
