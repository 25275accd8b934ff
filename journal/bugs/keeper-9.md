# keeper 9: lost runs are not judged as the runbook says

Rank 3. Fixed.

**Found** by a tester, a model, on 0.7.0.

| Part | State |
|---|---|
| A manifest that is lost on running hosts goes unnoticed | They now [write it again](listed-21.md) |
| A write-off finds nothing lost until the active has read its own bad block | It now also reads the runs in which another host has met damage: `a_write_off_reads_the_runs_in_which_another_host_has_met_damage` |
| An unreadable last copy counts as lost | It was judged by the other hosts' answers alone, and is now a fault of that disk: `a_last_copy_that_cannot_be_opened_is_a_fault_and_not_a_loss` |
