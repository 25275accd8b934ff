# packs 7: a write-off in mid-upgrade leaves hosts that cannot pay or give the books

Rank 3. Fixed.

**Found** by an independent tester, a model, as a lead.

**Showed** when a host on 0.5.0 took over after `write-off-history`. Nothing was paid twice, but it could not pay or give the books, and new
segments waited in the store.

**Cause.** 0.5.0 knows no write-off, so to it the segment is still lost. The command did not ask what the other hosts run.

**Fix.** It first asks both, and refuses unless each answers as a later release. A silent host might be an old one, so that is a refusal too.

**Test.** `a_standby_of_the_last_release_takes_over_with_all_that_todays_active_has_logged` asks for one beside the real 0.5.0.
`a_host_counts_as_upgraded_only_if_it_answers_as_one` has the cases.

**Cost.** A repeated write-off now needs all three hosts up, as the first always did. Nothing can stop an operator from putting 0.5.0 back after
a write-off; the runbook says not to.
