# Files that no manifest lists served only their own host

Fixed before release, but for the limits below.

**Found** by a model, on a cluster, after [the first fix](penalty-ignores-unlisted-files.md).

**Showed.** After a write-off, or with a store that was put back, some HTLCs are only in files that the log's manifest does not list. A replaced host never got them, and
once it was active a cheater kept those HTLCs.

**Cause.** A host could ask for a file only by a name that the log gave it.

**Fix.** A host now says which runs of HTLCs and which segments it has in a range, and which manifests of other histories. A penalty that meets a gap asks both others.
Each host also asks as it starts and every ten minutes, and copies what it lacks. Such runs count as missing until it has them.

**The first fix left out segments.** It knew another history only by its manifests. But a store that is put back also leaves unfolded segments, in three places: past its tip,
in `aside` once the log has reused their numbers, and under a folded number on a host that was away meanwhile. 0.6.0 missed the first two as well, and its runbook said to delete `aside`.
Now any segment for which neither the log nor a whole manifest vouches is *foreign*. It is named by its hash, searched, and copied, at either format level.
Reading every file to tell would cost a penalty a day's segments, 2.3 GB, so the record of hashes picks those to read.
A penalty also asks the other hosts until this one has copied all that both keep. While one is silent that costs it up to 5 s.

**Limits.** A manifest that could be the log's next step is not offered to other hosts until the log has passed it. A host can call itself whole before it has copied unlisted segments, which it does as it starts.
Entries that were not sealed yet were only in the store, and go back with it.

**Tests.** Each seen to fail: `unlisted_files_are_searched_on_other_hosts`, `a_replaced_host_copies_unlisted_files` and `a_replaced_host_copies_the_htlcs_that_an_old_store_never_had`.
For segments, also seen to fail: `a_segment_that_an_old_store_never_had_…`, `such_a_segment_is_searched_by_a_host_that_was_away_…` and `a_replaced_host_finds_such_a_segment_…`.
The operator test of folding has a host copy such a run and such a segment on a cluster.
