# A stranger moved the lease, or kept a faulty active in place

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. On a node whose channel peers have no IP address, a stranger with an unfunded opening chose whose tests to answer.

**Cause.** Any peer with an address was tested, and weighed only against the other tested ones.

**Fix.** A peer is tested only if it has a confirmed channel, and a hundredth of the capacity of the node's second largest peer. A node with no confirmed channel tests any.

**Test.** `strangers_and_tiny_peers_are_not_tried_beside_large_ones_with_no_address`, in `crates/node/src/reach.rs`.

**Cost.** A node whose only peers with an address are that small tests none.
