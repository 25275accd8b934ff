# Running at levels 1 and 2

**Problem.** The node could run at four format levels, so that 0.6.0 or 0.7.0 could take over from it. But a rolling upgrade starts
only from 0.8.0 at level 3, and no test ran those programs any more. The two lower levels cost about sixty gates, three writers of old
records and a second depth of the write pipeline. The only way to reach them was to start on old data that had been stopped.

## How stopped data reaches level 3

| Option | Against |
|---|---|
| The first instance raises the level as it takes over | One upgraded host in a live cluster would bar the other two, unasked |
| A standby waits, and raises in its swap once the operator agrees | It changes the takeover. And a standby that never takes over looks like protection to an older active |
| Rewrite each member's disk offline | Three disks that differ must come out alike, outside Raft |
| **The operator's command replaces the head, through the running members** | One more step for the operator |

Only the last was built. It is a fenced write from outside, as a parent's release is, and changes the level alone. So the epoch, the
marks, a planned stop and a notice of doubt all stay as they were.

- **It cannot strike a live cluster.** The command reads the head, waits out the lease, and expects that head.
- **It makes no witness.** The level now counts in `Head::is_after`, or a standby that had read the old head from a lagging member
  would take the new one for a store that went back. An instance that *joins* at the old head exits, so none sees the raise as a sign
  of a living holder.
- **An instance refuses only on a write's word.** The first idea was to refuse as the head is parsed. But a read is a hint: one old disk
  put back in a raised cluster would have stopped that host's service for good.
- **A member that does not answer is no obstacle,** unlike for `picket upgrade finish`. Old data with one machine lost must still open.

A wrong guess: that a disk below level 3 has an old log. A new one has level 1 and no log, so `picket local` at first failed on every
new cluster. Its own tests found that.

The simulation now begins at level 3 or 4. It does not have this write: a unit test of the standby and the fixtures do.

## What changed beside that

- The raise from level 1 was refused unless every host had room for the whole conversion of the history. No instance runs now to ask.
  Each step still checks its own room, and waits.
- As the level passed 3, the active signed anew each update without an inbound fee, since 0.7.0 did not say when a discount had ended.
  No active sees that moment now. After a stopped upgrade from 0.7.0, LND can believe in such a discount until the next change of the
  channel's terms, or the weekly renewal. Those payments fail, and nothing is lost.
- `picket seed seal` no longer asks the store for its level.

## What stays

- The store's member runs at levels 1 and 2, since the raise goes through it. So it still writes level 1's entries until then, and
  still greets a member of 0.6.0 or 0.7.0. A host that is upgraded too early thus keeps its vote.
- `member/forks.rs` and `has_witness` look like allowances for a live 0.5.0. They also decide what the disks of 0.5.0 may be trusted
  for at their first start, and belong to recovery and doubt, which change only through the model.
- The API's fields for what 0.6.0 did not say cost a comment each.
