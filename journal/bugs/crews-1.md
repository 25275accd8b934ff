# crews 1: a write-off vouches for an unverified file

Rank 1. Fixed, except for a segment from format level 1 whose hash no host has recorded.

**Found** by an independent tester, a model.

**Showed** with segment 3 gone on all hosts, one bit of segment 2 flipped on the active alone, and all instances restarted. After
`write-off-history` the damaged copy displaced both sound ones, and a forward had a wrong amount for good. With the bit in the first
33 bytes, segment 1 was written off too, though it was sound on all hosts.

**Cause.** Nothing vouches for the segment below a gap. `Archive::find` took the first well formed file, its own first. `write_off`
logged that file's hash, and judged the older segments by its header.

**Fix.** A write-off takes the file that two hosts have (`Archive::agreed`), whatever the process has read before. If copies differ
and no two agree, it refuses and names the segment. It also refuses if a host is silent and the other two do not agree.

**Test.** `a_write_off_takes_the_copy_below_the_gap_that_two_hosts_have` and
`a_write_off_is_refused_while_one_copy_below_the_gap_stands_against_another`, each seen to fail with the fix taken out.

**Cost.** A write-off fetches up to two more segments for each gap.

**The rest.** A host that lacked the segment below a gap fetched the first well formed copy, so a damaged one could become the majority, and the only
copy was always trusted. Each host now records the hashes that the log vouches for in `node/history/hashes`, when it saves a segment and at each check, so also those of 0.5.0's segments. Below a gap a
segment must match what most hosts that have a record say. One that matches nowhere counts as lost, and costs no other. A penalty still tries its HTLCs.

A hash in the log would need a record that 0.5.0 cannot read, or would itself end up in the lost segment.

`the_only_copy_below_a_gap_is_written_off_if_it_is_damaged_and_costs_no_sound_segment` replaces the test that was expected to fail. It and
`a_new_host_fetches_the_sound_copy_below_a_gap` fail without the fix. The two tests above now delete the record first. The tester's cases `neighbour`, `header`, `second` and `plain` are right.
The record takes 64 bytes a segment.

**At level 2** the log holds the hash of each segment until it is folded, and the manifest vouches for each run alone. `the_log_alone_shows_damage_below_a_gap`
deletes the hosts' record first, and fails without that.

**Left.** For a segment from level 1 that is not converted yet, if no host has a record, because the gap is older than the upgrade or all three lost that file too, only the vote among the copies remains. Nothing else then says what
the bytes were, so no fix is possible. `damage_below_a_gap_that_is_older_than_the_record_of_hashes_is_seen` is expected to fail.
The write-off names each segment that it keeps in that way: `a_write_off_names_the_segments_that_it_keeps_without_a_hash`.
