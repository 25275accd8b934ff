# store 8: writes that an override gave up are overwritten by a snapshot

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a returning host with no `store/damaged`, whose five invoices were gone.

**Cause.** Only appends were checked for a fork, and only against entries that the member knew to be committed.

**Fix.** Snapshots are checked too (`member/forks.rs`). If the leader's term is half an override's jump beyond the member's last
entry, the disk is set aside before any entry of it is replaced, and before any snapshot that lies beyond its log.

**Test.** `writes_that_were_given_up_are_set_aside_before_an_image_replaces_them`, which fails with the switch
`image_overwrites_fork`. The script is right.

**Cost.** A member that merely lagged across an override, and needs a snapshot, is set aside too. That raises the alert and keeps
one copy.
