# peers 8: two changes of fees in a row end the ten minutes' grace

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** as `fee_insufficient` for a payment at the fees of two seconds before.

**Cause.** One former policy was kept, for the default and for each channel.

**Fix.** Up to 64 are kept, each for its own ten minutes. The default's are a new JSON field, which 0.5.0 passes on unread. A channel's are
kept in memory on every host, from the changes in the log.

**Test.** `each_old_policy_has_its_own_ten_minutes_however_soon_the_next_change_comes`, and
`the_former_default_fees_outlast_a_second_change_and_a_takeover` on a cluster.
The script is right.

**Cost.** An instance that starts after a checkpoint knows only a channel's last former policy.

**Not taken.** Keeping the lowest of each value: under a tool that changes fees every few minutes, the lowest would never end.
