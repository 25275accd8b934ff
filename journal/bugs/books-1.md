# books 1 = ops 12: replacing the disks in turn loses the history while every check is green

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 345 of 408 segments were lost by following the runbook.

**Cause.** How much history a host held was part of no check, status or metric.

**Fix.** Each host counts the segments that it has yet to check or copy. Until there are none, `/health/standby` and
`/health/ready` fail, `status` says so, and `PicketHistoryIncomplete` fires. The runbook waits for that. It is no condition for
taking over. Files that vanish are noticed and fetched again.

**Test.** `a_host_that_lacks_history_shuts_the_gates_and_says_so` failed with the fix taken out.
`a_host_is_complete_only_while_its_own_disk_has_every_segment` covers the count. The script is right.

**Cost.** After any restart, those two checks wait until the host has read its whole history once.
