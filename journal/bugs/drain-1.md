# drain 1: the lab keeps a peer away, and reports its channel as a balance mismatch

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** `balance_mismatches` was 1 on a correct node, when a peer had left with its last revocation on the way.

**Cause.** The drain read the node's books, and called back the peers that they waited for, only after every other payment had ended.

**Fix.** It reads them at each check while any peer is still away. No check or deadline was changed.

**Test.** `a_peer_that_the_node_waits_for_is_called_back_while_other_payments_are_open`, on the tester's workload, which failed first.

**Cost.** None to the node.
