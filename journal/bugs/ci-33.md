# ci 33: a deliberate panic fired on a message that the node would never read

Rank 3. Fixed. The fault was in the sabotage, which the shipped node lacks.

**Found** by a trial run of CI, in `a_peer_that_keeps_crashing_the_node_is_shut_out_and_the_others_forward`. It repeated in 3 runs of 25 on a busy machine.

**Showed.** A host that had set the peer aside crashed a third time.

**Cause,** by reading. The node hangs up on such a peer as it connects. A message that came in the same read as its `init` is still handed on, and the shard drops it, since the peer is absent to it. But `panic_on_input` fired before that.

**Fix.** It fires only on a message from a peer that is connected to the shard. A node that let the peer in would still crash.

**Test.** The same one, unchanged.
