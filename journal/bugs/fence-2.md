# fence 2: a superseded, parked active halts the whole cluster

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** An active was cut off and superseded. A delayed handshake then brought it an honest peer's present `channel_reestablish`. It took that for
proof of an old store, and when the cut ended all three hosts halted until an operator acted.

**Cause.** The proof was about that instance's memory, but was treated as one about the store. The halt was reported and saved before any write of it had
committed, and the successor adopted it.

**Fix.** `Log::halt_if_current` parks the holder for good, and writes the halt with none of its queued records. If that write commits, the holder's state
was the latest, and the cluster halts. Otherwise the channel and the commitment number stay in the host's mark file, and no other host is told. The next
process there takes no lease until it has compared them with a state that a write has shown to be the latest, and halts the cluster if that is behind too.
Simply dropping the halt would have lost a true proof. Halts for a lost mark stay unconditional. A hung disk now holds up a halted exit for at most 5 s;
no test covers that.

**Test.** `a_proof_against_a_superseded_holder_halts_nobody`, `a_superseded_holders_proof_halts_a_successor_that_is_as_far_behind` and
`a_proof_against_the_latest_state_halts_the_cluster_and_nothing_queued_commits`, on real members. The simulation used to excuse such halts under lying
clocks. It now fails on them, and does so with the old rule put back (`any_proof_halts`). The tester's script is right.

**Cost.** The mark file has an optional field, which 0.5.0 ignores. If the store is old and the holder that heard the proof was superseded as well, the
successor runs until that host's next process has loaded the log, or until the peer tells it too.
