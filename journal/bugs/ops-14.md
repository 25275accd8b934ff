# ops-14: an upgrade passes a disk on which the new release refuses every payment

Rank 2. Partly fixed.

**Found** by an independent tester, a model.

**Showed.** 0 of 10 payments settled after a migration with 600 MB free of 40 GB.

**Cause.** The migration asked for 64 MB, and the node for the quota or a twentieth of the disk.

**Fix.** The migration uses the node's own threshold. A rolling upgrade from 0.4.0 still checks nothing: the operator
restarts each host, and refusing to start there would take hosts away. Payments resume once space is freed.

**Test.** `a_migration_needs_the_room_without_which_the_node_would_not_forward` checks the sum only, and was not run
without the fix. The tester's case of the migration is now right. The case `--from-0.4.0` is still wrong, and has no
test in the project.

**Cost.** A migration needs more free space.
