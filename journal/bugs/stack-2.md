# stack 2: with syncs of 2 s on every disk, the node keeps parking and settles nothing

Rank 3. Fixed: it settles, though [not within 10 s](core-7.md#slower-syncs) of a takeover. It is what the fix of [tally 3](tally-3.md) left.

**Found** by an independent tester, a model.

**Showed** in 2 of 2 runs: `/health/active` passed in under a third of the samples, and no payment settled in 32 s. With syncs of 1 s it was steady. Before tally 3's fix it was never healthy.

**Cause.** The holder took no store to be slower than 1.25 s, and so sent copies of each write before it could have committed. Those started a second sync, for which the next write waited.
Commits then took 4 s. A lease of 5 s cannot cover two of those, so the holder parked at each, and a parked holder sends copies at once. We had guessed at the standbys' probes.

**Fix.** The pace follows what two commits in a row have taken, however long. While they take over 1.25 s, the lease may grow to four of them, up to 8 s. That leaves time to hold the copies back, and commits return to one sync.

In the simulation, the first payment after a host's loss took 51 to 59 s, and in one seed of eight over 60. It now takes 22 to 36 s.

**Cost.** A holder that is lost just after two such commits is waited for up to 8 s, where it was 5. That holds for a [thin link](votes-4.md) too. A single stall changes nothing.

**Left.** With syncs of 3 s the holder still parks between commits, and the simulation's first payment takes over a minute. A longer lease would miss 10 s on disks that have just been mended.
`a_payment_settles_within_sixteen_syncs_of_3_s` is expected to fail.

**Test.** `the_gate_opens_although_each_commit_takes_three_syncs_of_2_s` in `crates/log` was expected to fail, and passes. `a_payment_settles_within_sixteen_syncs_of_2_s` in `lab/sim` is new, and its runs were seen to take over 25 without the fix.

On the real programs, a twentieth of `slow-disks.toml` ran with syncs of 2 s on every disk for 50 s. Under 0.7.0 nothing settled throughout. Now the longest gap was 14.3 s,
with no takeover and no failed payment. That is one run each on a busy machine, and in the second the lab started payments late.
