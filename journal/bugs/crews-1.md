# crews 1: a write-off vouches for an unverified file

Rank 1. Partly fixed: the case that was found is, and one that needs more faults is not.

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

**Left.** A host that lacks the segment below a gap fetches the first well formed copy. So if a
second host has also lost that file, the damaged copy can become the majority, and the only copy that is left is always trusted. Either
has the effects above. Until the write-off, reports that read below a gap still use the host's own copy.
`a_damaged_header_in_the_only_copy_below_a_gap_costs_no_sound_segment` is expected to fail. The rest is from reading the code.
