# peers-1: a stranger can make `recover close-all` skip a channel, or run for ever (also ops-5)

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** "Done: 0 sat swept" with 500,000 sat left. One unfunded entry kept the command from ending.

**Cause.** The sweeper kept one entry for each outpoint, and took every entry for an open channel.

**Fix.** It keeps all, and drops those whose script or amount a block refutes. It waits only for outputs that are in a
block, or in the mempool for under 2,016 blocks, and lists the others at the end. If a chain funds no listed channel at
all, that is an error. Nothing is deleted from the file. Both kinds of balance are now looked for on each commitment, so
a peer that copies our key hides neither.

**Test.** `strangers_entries_neither_hide_a_channel_nor_keep_the_recovery_waiting` was seen to fail with the fix taken
out. All three of the testers' cases are now right.

**Cost.** The scan hashes every transaction.
