# pilgrim-6: a copy of the list, made just after an opening, lacks that channel

Rank 3. Fixed on the active, for openings that the operator makes.

**Found** by an independent tester, a model.

**Showed.** `picket open ... && cp channels.json BACKUP` missed the channel by 0.6 s. Recovery from that copy swept 1 of 11 million sat.

**Cause.** The active looked at its channels once a second, and the file's writer paused for 2 s after each write.

**Fix.** An opening is answered once the active's file has it. A caller that waits cuts the writer's pause to four times its last write. Peers' openings still share a write
every 2 s. The manual says to wait 5 s on other hosts, and after a splice.

**Test.** `a_caller_that_waits_is_let_go_only_once_the_file_has_the_news`.

**Cost.** An opening's answer waits for a write of the list, for 2 s at most. On a slower disk the copy can still lack it.
