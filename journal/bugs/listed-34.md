# listed-34: a recovery closed Core Lightning's channels slowly

Rank 3. Fixed, but not timed again with Core Lightning.

**Found** by a model that recovered a moved node, in 13 minutes for 17 channels a peer.

**Cause.** That peer hangs up at each request. Each short connection counted as a failed dial, so the waits grew to 30 s.

**Fix.** A peer that hangs up is dialled again at once, as often as it has requests outstanding. Only then do the waits grow.

**Test.** `a_peer_that_hangs_up_at_each_request_gets_them_all_without_growing_waits`.
