# quota 2: after two disks go back, a cut-off instance counts as surviving memory, and the node broadcasts a revoked commitment

Rank 1. Fixed, but for one write that is under way at the cut (below).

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

**Still open.** An entry that was uncommitted in the cut-off host's Raft log commits ahead of the notice. A leader cannot drop it: after a plain power
loss, the same entry may have been committed. The holder keeps one write in flight, so this is one batch. If that batch holds a force close, and the
other two hosts revoke that state and are then both put back, the close is broadcast. `doubt::a_write_that_was_under_way_at_the_cut_waits_for_the_notice`
shows it, and is expected to fail. A fix would hold back the closes of the last batch before a takeover in doubt, which needs a new record.
Likewise, a write that deletes one notice and is held up across a second loss would delete that one's too.

**Cost.** When two members start together, or an operator gives a floor, and not all three instances ran throughout, there is one handover, and every
channel is in doubt until its peer reconnects. Frames between members have six more bytes, and the store has two more keys; 0.5.0 ignores all of them.
A member of 0.5.0 counts as sure and puts no notice, so the fix holds only once all three members are upgraded.
