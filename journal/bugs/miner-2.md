# A successor forwarded at an old height

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** With one of two bitcoinds frozen for 150 blocks, a successor forwarded an HTLC that had expired 20 blocks before, and lost 5,000,000 sat.

**Cause.** It inherited its predecessor's grace, and not the height that had earned it. That was a lead's, which is never logged.

**Fix.** A grace travels with its height, and counts only for a successor that has reached it.

**Test.** `a_successor_that_lacks_the_height_which_earned_a_grace_neither_uses_nor_hands_on_that` in `crates/node`.

**Cost.** One optional field between hosts. A successor of 0.9.0 gets no grace, so it forwards only once a source of its own answers.
