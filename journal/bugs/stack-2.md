# stack 2: with syncs of 2 s on every disk, the node keeps parking and settles nothing

Rank 3. Fixed: it settles, though [not within 10 s](core-7.md#slower-syncs) of a takeover. It is what the fix of [tally 3](tally-3.md) left.

**Found** by an independent tester, a model.

**Showed** in 2 of 2 runs: `/health/active` passed in under a third of the samples, and no payment settled in 32 s. With syncs of 1 s it was steady. Before tally 3's fix it was never healthy.

**Cause.** The holder took no store to be slower than 1.25 s, and so sent copies of each write before it could have committed. Those started a second sync, for which the next write waited.
Commits then took 4 s. A lease of 5 s cannot cover two of those, so the holder parked at each, and a parked holder sends copies at once. We had guessed at the standbys' probes.

**Fix.** The pace follows what two commits in a row have taken, however long. Standbys count a lease from when they saw its head. So after three commits in a row of over 1.5 s, the holder holds
its copies back for most of a lease from the last answer, and commits return to one sync.

| Dropped | Why |
|---|---|
| A lease of up to 8 s | It outlived the slow disks: [marshal-1](marshal-1.md) |
| Holding copies back for two syncs, whatever the lease | In the simulation, three stalls and a refused write then caused a takeover |

**Cost.** After three such commits, a lost answer and then a lost write can cause a needless takeover. That is safe, and the simulation has not shown it.

**Left.** With syncs of 3 s the holder still parks between commits, and a commit of over 5 s never opens the gate. A longer lease would miss 10 s on disks that have just been mended.

**Test.** `a_payment_settles_within_sixteen_syncs_of_2_s` in `lab/sim`. Without the fix its runs took over 25.
`a_payment_settles_within_sixteen_syncs_of_3_s` and `the_gate_opens_although_each_commit_takes_three_syncs_of_2_s` are expected to fail.

On the real programs, a twentieth of `slow-disks.toml` ran with syncs of 2 s on every disk for 50 s. Under 0.7.0 nothing settled throughout. Now the longest gap was 14.2 s,
with no takeover and no failed payment. That is one run each, on a busy machine.
