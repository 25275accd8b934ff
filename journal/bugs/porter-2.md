# porter-2: a stranger's request moved the lease behind a proxy

Rank 3. Fixed.

**Found** by an independent tester, a model. The hosts' firewalls admitted only the proxy. After 5 of 8 web requests to
the peers' port, a quiet active said that its firewall drops peers' packets, and after 3 it handed over.

**Cause.** Since 0c99c735, unacknowledged input raises that doubt. Data for a closed socket gets only a reset, which did
not count, and the firewall dropped the node's calls to itself.

**Fix.** A reset from our kernel ends the wait for that connection's data. A refused call still raises the doubt.

**Cost.** A firewall that rejects with resets is found only when a peer calls again.

**Test.** `our_kernels_reset_ends_the_wait_for_that_connections_data_and_no_other`.
