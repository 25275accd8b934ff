# store 15: on slow disks, dead log fills the volume

Rank 2. Fixed, on file systems that report their size.

**Found** by an independent tester, a model.

**Showed** as three full volumes of 220 MB, each with a log file of 201 MB.

**Cause.** A slow disk began no new file before it had 512 MB, whatever room was left.

**Fix.** With less than 2 GB free, or on a file system that does not say, each snapshot begins a new file and frees the dead ones.

**Test.** `a_slow_disk_keeps_dead_log_only_while_it_has_ample_room`, whose first case is the old behaviour. The script is still wrong, at a load average of 136. Dead files
are now freed, but two periods of live log (156 MB) and an image that a backlog had swollen to 59 MB filled its 220 MB. The first fix
took the lab's file system, which counts no space, for an ample one. A later run, also on a busy machine, was right.

**The live log** is two periods between snapshots, each 64 MB or the state's size. A period is now at most an eighth of the volume, which for that run makes 55 MB of log and 118 MB for the snapshot and its
successor. `the_log_of_a_small_state_does_not_fill_a_small_disk` writes 50 MB through three volumes of 40 MB, and hangs without this. The script's file system reports no size, so this cannot help it: nothing tells the member that its room is small.

At a load average of 165, 0.7.0 and this release ran the script side by side. Both filled the volume after 49 s, with two periods of live log and an image of about 50 MB.

**Cost.** On such a disk, appends wait for three syncs after each snapshot. A volume under 512 MB, or under eight times the state, gets more snapshots. A volume that is
already full needs 16 MB freed.
