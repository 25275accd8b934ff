# core 7: losing the active while every quorum has a slow disk can pass 10 s

Rank 3. Partly fixed: syncs of 300 ms now fit, and slower ones need not.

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
`a_lost_active_fits_when_every_sync_takes_600_ms` in `lab/sim` is expected to fail: in virtual time, with no backlog, the first payment takes 11.3 s.

**Cost.** Under load on a slow store, a takeover is up to a third of a commit later.

**Left.** The margin at 300 ms is as little as 0.2 s.

**What bounds it.** In the simulation, with no backlog and six seeds, the first payment settles after 4.1 to 5.6 s at 300 ms, 7.2 to 9.3 s at 400 ms, and 10.4 to 15.2 s at 600 ms. Two traces at 600 ms show:

| In turn | Syncs | Why not fewer |
|---|---|---|
| The election and the dead holder's lease | About 4 | A lease must outlast two commits, or the gate shuts between them |
| The swap | 2 | It waits behind the probes |
| The successor's first two writes | 4 | Each waits behind the copies of the one before |
| Each later commit, of which a reconnection and a payment took about ten | 1.25 | Each waits for a peer's answer to the last |

A successor that knew its predecessor's commit time could save about 1.7 of these 22 syncs, by arithmetic, which does not bring 600 ms within 10 s. The dropped builds above tried much the same.
[Overlapping writes](../overlapping-writes.md) cannot help, since each step depends on the one before. So 10 s holds only up to syncs of about 450 ms with no backlog, and about 300 ms at the brief's load.
