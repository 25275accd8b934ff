# packs 6: over a link of 2 Mbit/s a new disk never gets any history

Rank 3. Fixed.

**Found** by an independent tester, a model. 0.5.0 has it too.

**Showed** as none of 3 segments copied after 80 s and 12 MB received.

**Cause.** Each file of 1 MB was fetched from both other hosts at once, with 5 s for the whole of it, and each try began afresh.
It is [store 2](store-2.md) again.

**Fix.** The thread that mends the disk gives up on a host only after 5 s in which nothing came. Queries and a penalty's lookup keep
their 5 s in all: with a limit on silence alone, a host that trickles could have held up a penalty for minutes.

**Test.** `a_new_disk_gets_history_over_a_link_that_a_penalty_does_not_wait_for`, seen to fail without the fix, and
`mending_gives_up_on_a_host_that_is_silent_or_falls_silent`. The script is right.

**Cost.** A slow link is busy until the copy is done, and carries each file up to twice. Until then, that host's own reports can fail, as before.
