# quota 2: after two disks go back, a cut-off instance counts as surviving memory, and the node broadcasts a revoked commitment

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** Host 3 was cut off while the other two went on. Both came back from folders 9 s old, or empty and overridden. No channel was in
doubt, and at an old HTLC's deadline the node broadcast a revoked commitment. The peer took 19,998,746 of 20,000,000 sat.

**Cause.** A takeover was free of doubt if any instance had ever seen a write. That shows that the store is not behind that instance, not that
the instance saw the end of the log. No instance can tell "the other two lost power" from "they went on, and were put back".

**Fix.** The members decide (`crates/consensus/src/doubt.rs`). One is sure if its floor came from memory. A leader that counts on a member that
is not sure first puts `picket/doubt`, which every write of the log requires to be absent. A takeover deletes it and begins in doubt. A holder that
meets it goes on only if both other instances have followed its epoch throughout, which rules out a lost later one. This also ends the case of
a long-frozen witness.

**Wrong guesses.**
- A review proposed that the leader count two sure members. On paper that fails: a member that is behind a sure floor becomes whole on the first
  entry of any later leader, also one that unsure votes elected. So doubt spreads to whoever counts on an unsure member. The model finds the
  loss if either half of that is removed (`unsure_leader_counts`, `unsure_supporter_counts`).
- At first every holder that met the key handed over. The simulation then failed with `Flapped`, on store faults alone.

**Test.** `model::doubt::*` in `lab/quorum` lets any disks forget, and checks that no leader commits over a lost write without a later notice in its log.
`doubt::*` has the named cases on the production members. Each of eight rules, removed, fails one of them (`sabotage::`). The simulation's `together`
runs fail with `Undoubted` if the log overlooks the key (`doubt_unheeded`). On real members:
`after_members_restart_together_nothing_queued_commits_and_the_next_epoch_is_in_doubt`. The tester's script is right, with and without `--override`.

**The write that was under way.** An entry that was uncommitted in the cut-off host's Raft log commits ahead of the notice. A leader cannot drop it: after
a plain power loss, the same entry may have been committed. With the active cut off during `picket close --force`, the first fix still lost 19,998,787 sat,
on the real programs. The guess that this needs a new record was wrong. `Doubt` already marks closed channels, so a takeover in doubt logs `Vouched` for each
force close but those of the last batch, and the chain service withholds the rest, also inside a logged child's package. A commitment first leaves only after a
second batch, so this rests on no clock. Tests: `doubt::` in `crates/router` and `crates/chain`. With the active cut off, with and without a close, nothing
revoked is now broadcast. A rolling upgrade from 0.5.0, a rolling restart, reboots in turn and reboots with a host gone put no channel in doubt.

**A write that is held up** could take away a later notice than the one that it answered. The holder now renames the notice, then asks, and its last write
requires that no other has come. The first version moved the head with the rename. That made witnesses of instances that had just restarted, and a real run with two
power losses showed the doubt dispelled. The rename now leaves the head alone. The simulation puts notices in quick succession, restarts a standby among them, and
fails with `later_doubt_dispelled` or `weighed_doubt_unheeded`.

**The twin,** with the active as the cut-off host, was run by a reviewer, a model, on real processes. 0.5.0 reopened the old epoch and broadcast a revoked commitment. With the fix
nothing revoked went out, in two runs.

**Cost.** When two members start together, or an operator gives a floor, and not all three instances ran throughout, there is one handover, and every
channel is in doubt until its peer reconnects. Frames between members have six more bytes, and the store has two more keys; 0.5.0 ignores all of them.
A member of 0.5.0 counts as sure and puts no notice, so the fix holds only once all three members are upgraded.
A force close takes one more commit to leave, and one that a takeover in doubt holds back can cost its HTLCs if the peer stays away. A 0.5.0 instance that
takes over holds nothing back.
