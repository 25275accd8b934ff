# teller 1: a hold invoice was settled although most of its money had been taken back

Rank 2. Fixed, and never released.

**Found** by a tester, a model, with LND.

**Showed** in 2 of 2 runs. 999,000 sat came over a zero-conf channel and 1,000 over a sound one. The node saw the funding taken back and closed that channel, and then settled the invoice as paid with 1,000,000 sat.

**Cause.** A part on trust may not block the rest once its funding is late, and the shards were told the same of a funding that was late and of one that was taken back.

**Fix.** They are told which. Settling is refused if half of the amount or more was taken back. Otherwise it collects the rest, and the invoice shows only that.

Refusing whenever any part was taken back was rejected. The invoice's maker may have paid out already, so a part of one satoshi would cost it the whole rest, past `channels.max_zero_conf_sat`.
With this rule either outcome loses no more than what was taken back.

**Test.** `a_part_that_was_taken_back_is_not_counted_and_blocks_settling_unless_it_is_the_lesser`.

**Cost.** If a reorganisation confirms the funding after such a settlement, its part is not collected.
