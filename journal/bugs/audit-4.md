# audit-4: an arbiter that is short of disk deletes its deposits

Rank 3. Fixed for the files that guard funds.

**Found** by an independent tester, a model.

**Showed.** With a host off, both arbiters fell short of room, and after a merge kept none of the 46 MB that they had held for it. No row was lost.

**Cause.** A file that a fold or a merge replaced is removed whether or not that arbiter holds its successor.

**Fix.** A segment or a run of HTLCs stays until that arbiter has every run of HTLCs that replaces it. A penalty that meets a gap searches those files too, since nothing else could use them.
Replaced runs of the other tables still go: no reader could verify them, and their room may be what the successors need.

The runs of the last step that the active had deposited also stayed after the host's return, until a takeover. They now go with the rest:
`the_active_that_made_the_deposits_removes_them_once_the_host_is_back`.

**Cost.** A penalty with a gap asks each arbiter for its list, and makes 35 small reads to find each run's end.

**Tests.** `an_arbiter_keeps_htlcs_until_it_has_their_run_and_its_damaged_files_are_replaced` and `a_penalty_finds_the_htlcs_of_a_lost_run_in_an_arbiters_older_one`.
