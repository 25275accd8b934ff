# relay-4: behind a proxy, a standby's lost uplink is ignored

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** Payments to peers that had been dialled through that host took 61 to 72 s.

**Cause.** The proxy's acknowledgements count as peers' receipts, and excuse the host's failed tests.

**Fix.** A receipt counts only if it is a channel peer's, and those of dialled peers are kept apart. A host at which only callers answer keeps them, and its dials move to another.

**Test.** `behind_a_proxy_a_host_that_reaches_no_peer_keeps_only_the_channel_peers_that_answer`, and the [simulation](../lasting-faults.md).

**Cost.** The dials move after about 6 s, since a [brief cut](brief-cut-ends-connections.md) is waited out.

**Rejected.** Counting only dialled connections would give up the whole path, and end its callers' sound connections.
