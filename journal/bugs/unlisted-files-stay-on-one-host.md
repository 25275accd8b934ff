# Files that no manifest lists served only their own host

Fixed before release, but for the limits below.

**Found** by a model, on a cluster, after [the first fix](penalty-ignores-unlisted-files.md).

**Showed.** After a write-off, or with a store that was put back, some HTLCs are only in files that the log's manifest does not list. A replaced host never got them, and
once it was active a cheater kept those HTLCs.

**Cause.** A host could ask for a file only by a name that the log gave it.

**Fix.** A host now says which runs of HTLCs and which segments it has in a range, and which manifests of other histories. A penalty that meets a gap asks both others,
and one that meets none waits for nobody. Each host also asks as it starts and every ten minutes, and copies what it lacks. Such runs count as missing until it has them.

**Limits.** Those of another history serve a penalty only once they are copied. A manifest that could be the log's next step is not copied until the log has passed it.
A host can call itself whole before its first answer, and does not count such segments. Unfolded segments of another history are neither searched nor copied.

**Tests.** Each seen to fail: `unlisted_files_are_searched_on_other_hosts`, `a_replaced_host_copies_unlisted_files` and `a_replaced_host_copies_the_htlcs_that_an_old_store_never_had`.
The operator test of folding has a host copy such a run on a cluster.
