# One flipped bit in `members.json` stopped the whole cluster

Rank 1. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** The roster's version went from 3 to 7 in one arbiter's file. Within 5 s of its start, all five members waited for "a newer disk", and `store override` pointed to "Total loss".

**Cause.** The file had no checksum, the higher of its two copies won, and every machine took and saved any higher version. Each log was then outdated.

**Fix.**

- The file has a checksum, in a field that 0.7.0 ignores. One that fails it is ignored and written again.
- A file of 0.7.0 that differs from its copy binds its own machine. It is neither told nor saved until a log or another machine bears it out or corrects it.
- A roster that differs from a checked one only in its version is refused, since no step leads there. So a machine of 0.7.0 cannot spread that damage to one that knows the roster.
- A leader builds the next change from its log's roster, and not from the file's.

**Rejected.** Using an old file only if both copies agree, as the tester proposed. The second copy exists to differ from a restored data folder, so former members would run again.

**Tests.** `no_flipped_bit_changes_the_roster_and_the_file_is_written_again` and the three after it, in `crates/config/tests/arbiters.rs`.

**Cost.** None in speed. If a file of 0.7.0 was damaged in the machine's own address, or the members changed while it was off, that one machine stays out until the file is deleted.
