# quorum 2: after arbiters were added, recovery refused later machines' backups

Rank 1. Fixed.

**Found** by a tester, a model, on 0.7.0. A replaced host's backup was "another node's", so it was left out, and a cheat kept 5,000,000 sat.

**Cause.** An image's owner says whether that machine's `picket.toml` lists arbiters. The salvage tried only the name and the seats of the file that it ran with.

**Fix.** It tries both names in all five seats. `check_cluster` stays narrow: the member refuses a disk of the other name, and
`picket upgrade check` must say so.

**Test.** `the_disk_of_any_seat_is_read_whether_or_not_its_file_listed_arbiters`. **Cost.** None.
