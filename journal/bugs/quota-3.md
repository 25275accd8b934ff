# quota 3: with 4,000 channels, a checkpoint swamps a slow link between hosts

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** On links of 40 Mbit/s, with no fault, a checkpoint led to up to 10 takeovers, 86 elections and 57 s' worth of pending payments.

**Cause.** Images were added at a fixed 8 MB/s. One slow commit made batches larger, which suits a slow disk. Heartbeats waited behind such a batch for
longer than `store.failover_ms`, so the followers elected another leader, and the batch was sent again.

**Fix.** The images that wait for their commit have a window. It grows while commits take little longer than the quickest, and halves when they do not, so
a slow disk gets a large one and a slow link a small one. And a follower takes the bytes of a long frame from its leader for a heartbeat, and answers it.
A leader whose appends do not arrive is deposed as before.

**Test.** `a_write_that_takes_long_to_pass_a_slow_link_causes_no_election` on the production members, and
`images_keep_commits_quick_on_a_slow_link_and_lose_little_time_elsewhere`. The script is right: no election, no takeover, and at most 5 s' worth pending.
What each half gains alone was not measured.

**Cost.** Each checkpoint begins with a window of 32 kB, so on a slow disk it takes about ten commits to reach its pace.
