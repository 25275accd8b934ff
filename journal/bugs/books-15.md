# books 15: one takeover can lose every failed forward

Rank 2. Fixed. The same as record 4.

**Found** by two independent testers, both models.

**Showed** as an empty `picket failures` after a scripted rolling restart, a handover and back, or a takeover by an instance that had just
restarted.

**Cause.** Only a standby copied, only from the lease's holder, and only ids newer than its own. An instance that took over before its first
copy never asked again.

**Fix.** From its start and in every role, an instance copies from both other hosts, and merges older ids too. The request is that of 0.5.0.

**Test.** `a_successor_that_began_with_none_takes_the_older_ones_of_a_standby` in `crates/history`, and
`failures_outlive_a_takeover_by_an_instance_that_has_just_started` on a cluster. The script of books 15 is right in both forms.

**Cost.** Six small requests every half second between the hosts, where there were two.
