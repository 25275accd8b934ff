# store 5: the wait for missing disks outlasts their return, and the advice is to accept data loss

Rank 2. Fixed for a volume that is mounted late. Open for data that returns in any other way.

**Found** by an independent tester, a model.

**Showed** as a wait that went on after both volumes were mounted again.

**Cause.** The parent remembers that its disk was empty. A volume that comes back cannot be told from a backup, which must not
vote beside a host that lags.

**Fix.** Each service notes in `learned/` which volume holds its folder. It does not start while that is not mounted, so it has no empty start to remember.
`two_hosts_that_start_before_their_volumes_are_mounted_need_nobody` shows that.

After an empty start the wait stays. `store status` and the runbook now say to restart `picket-store` where the original volume is back, and
never for a backup.

**Test.** The script is still wrong, since it founds the store on a plain folder, and wants the wait to end by itself; its control takes the step that is now advised.
Founded on two mounted volumes instead, it is right, and wrong on 0.7.0.
`a_backup_that_is_copied_in_under_a_member_with_an_empty_disk_is_known_to_be_old` holds the reason for the wait.
`waits::the_wait_for_two_disks_ends_when_they_are_back` is expected to fail.

**Why that wait cannot end.** Hosts 1 and 2 start empty, and host 3 has the log up to n. Then folders that end at n appear on both. They are the originals if nothing committed after n. They are backups if
1 and 2 committed n + 1 while 3 lagged. All three hosts are in the same state in both runs, and going on loses a write in the second.

**Cost.** A machine whose volume is gone for good waits until it gets another, or the note is deleted. The manual no longer promises that this wait ends by itself.
