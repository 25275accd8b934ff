# core 7: losing the active while every quorum has a slow disk can pass 10 s

Rank 3. Partly fixed: syncs of 300 ms now fit, and with no backlog so do most runs at 600 ms.

**Found** before 0.5.0, with 300 ms syncs: 10.9 to 12.5 s to 99% of channels. [The lease's journal](../lease.md#a-takeover-on-a-slow-store) has the runs.

**Showed.** `rolling-trouble.toml` hides it, since the slow disk and the lost host are often one. `experiments/resumption/slow-quorum.toml` slows all three, and was run as in [core 6](core-6.md).

**Cause.** The election, the lease, a probe and the swap take about 2.6 s. The slowest channels then needed 16 commits. The holder waited a quarter of a commit, 80 ms, for the answers to what it had just released.
Batches alternated between large and small, so we infer that many answers to a large one missed the next write.

**Fix.** On a slow store the next write waits 1 ms longer for each 8 KB of the last batch, and a third of a commit at most. The lease grows by as much, so the holder is no nearer to parking.
No rule of the fencing changes, and a store that commits in under 117 ms is not affected.

| Build | 99% of channels, in seconds |
|---|---|
| Before, alone; beside another run | 10.5, 10.1; 9.5, 10.2, 10.8, 10.9 |
| Dropped: a refused probe confirms a head, and a successor's first lease is 5/3 as long | 10.1, 10.7; 10.6, 11.4, 10.6 |
| Dropped: that, with a lease of 1.56 s for 10 s, and later copies | 9.8, 9.8, 9.8 |
| Dropped: that, with a fixed 60 ms more between writes; 140 ms | 9.2, 8.8; 8.4, 8.8 |
| **The fix alone** | 8.9, 9.8, 8.6 |
| **The fix, on the shipped limits** | 8.0, 9.2, 9.0 |

A fixed wait would slow a lightly loaded node for nothing. `slow-disks.toml` took 6.7 s with and without the fix, side by side.
`peak.toml` passed. `host-loss.toml` missed its limits on these twelve cores with either build, and side by side took 2.5 to 3.0 s with the fix and 2.6 to 2.9 s without.

**Test.** `a_slow_store_waits_for_the_answers_to_a_large_batch_and_the_lease_covers_that` in `crates/log` checks the rule, and was seen to fail without the longer wait. Only the runs above show its gain.

**Cost.** Under load on a slow store, a takeover is up to a third of a commit later.

**Left.** The margin at 300 ms is as little as 0.2 s.

## Slower syncs

**Cause.** Whatever reaches a disk during a sync starts another, and the next write waits for both. At a takeover the standbys' probes, the swap's copies, the first writes' copies and a returning standby's probes
each did that. The successor's first lease was too short for such a write, so it parked, and sent more copies.

**Fix.** All of it applies only if the last lease shows a slow store.

- For a holder whose host is silent, a standby sends its one probe while the lease still runs, and no other.
- Copies wait for two syncs, unless standbys would begin to probe by then. A standby that joins probes once a sync.
- A successor's first lease covers two such writes, and it inherits the store's pace.

Seconds to the first payment in the simulation, with no backlog, over eight seeds. The simulation's own frequent checkpoints are off:

| Each sync | Before | Now |
|---|---|---|
| 300 ms | 4.1 to 5.2 | 3.9 to 5.0 |
| 400 ms | 7.0 to 7.8 | 4.7 to 6.6 |
| 600 ms | 10.0 to 11.0 | 8.2 to 10.1 |
| 800 ms | 13.1 to 21.7 | 11.8 to 13.1 |
| 1 s | 20.7 to 31.9 | 13.0 to 17.1 |

**Dropped.** Holding copies back for one more commit, since standbys see each head that much later. The simulation showed needless takeovers: a frozen member delays only the holder's answer, and not their sight of the head.

**Cost.** A successor that is lost in its first writes on a slow store leaves a lease of 4.5 commits, where it left three. A write that a slow store loses is sent again up to one sync later.

**What bounds it.**

| In turn | Syncs at least | Why not fewer |
|---|---|---|
| The dead holder's lease | 2 | It must outlast two commits, or the gate shuts between them. Ours is three |
| The swap | 1 | |
| The payer's offer, its revocation, our offer's answer and the preimage | 4 | Each is committed before anything follows from it, and needs a peer's answer to the last |

So no design that keeps promises 1 and 2 fits with syncs over 1.4 s. Ours takes 13 to 17 syncs: the lease and the swap about five, and seven commits of 1.25 each, until the payer's channel is rid of the HTLC.
[Overlapping writes](../overlapping-writes.md) cannot help, since each step depends on the one before. The runs at the brief's load were not repeated.

**Test.** `a_lost_active_fits_when_every_sync_takes_600_ms` in `lab/sim` was expected to fail, and passes. `a_lost_active_fits_when_every_sync_takes_a_second` is expected to fail.
