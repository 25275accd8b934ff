# relay-4: behind a proxy, a standby's lost uplink is ignored

Rank 2. Open.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** Payments to peers that had been dialled through that host took 61 to 72 s.

**Cause.** The proxy's acknowledgements count as peers' receipts, and excuse the host's failed tests.

**Fix.** Not attempted. Counting only dialled connections would give up the whole path, and end its callers' sound connections. The dials must be moved alone.

**Test.** `behind_a_proxy_a_host_that_reaches_no_peer_has_a_defect` is expected to fail.
