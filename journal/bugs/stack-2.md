# stack 2: with syncs of 2 s on every disk, the node keeps parking and settles nothing

Rank 3. Open. It is what the fix of [tally 3](tally-3.md) leaves.

**Found** by an independent tester, a model.

**Showed** in 2 of 2 runs: `/health/active` passed in under a third of the samples, and no payment settled in 32 s. With syncs of 1 s it was steady. Before tally 3's fix it was never healthy.

**Cause.** Not traced. The guess is that a write waits for two or three syncs behind the standbys' probes, and so nears the longest lease of 5 s.

**Fix.** None was tried. A longer lease would delay every takeover after a stall, and a dozen such commits for each payment are far past 10 s whatever the lease.

**What bounds it.** A write that is sent at t and answered after c opens the gate only until t plus the lease, so the lease must exceed c. A successor must wait that lease out, and then commit its swap.
A forward then takes at least three commits in turn, each after a peer's answer to the last: our revocation, the outgoing offer, and the preimage. That is over five syncs, so with syncs of 2 s no lease gives 10 s.
A higher cap would let a steady node settle slowly. But a holder that dies just after a stall leaves its long lease behind, so sound disks would then miss 10 s too.

**Test.** `the_gate_opens_although_each_commit_takes_three_syncs_of_2_s`, in `crates/log`, is expected to fail. It shows the limit of the lease, not the tester's run.
