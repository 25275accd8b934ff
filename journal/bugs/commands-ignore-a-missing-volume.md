# `store init` and `upgrade check` passed beside a volume that was not mounted

Rank 3. Fixed.

**Found** by independent testers, models, as leads.

**Showed.** `picket store init` founded a store in the folder beneath a volume for which the service was waiting. `picket upgrade check` said that a host could restart, although it would then wait for its history's volume.

**Cause.** Only the services read the [notes of their volumes](store-5.md).

**Fix.** Both commands refuse, and name the volume and the note.

**Test.** `two_hosts_that_start_before_their_volumes_are_mounted_need_nobody` and `the_check_refuses_a_wrong_data_dir_a_dead_source_and_standbys_that_are_not_ready`.

**Cost.** None.
