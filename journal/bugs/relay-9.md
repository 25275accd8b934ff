# relay-9: behind a proxy, some dead connections are never reset

Rank 3. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** After a takeover, up to 183 of 2,000 peers still held a dead connection.

**Cause.** Inherited connections were told apart by the peer's end and our port. A proxy uses one port towards several hosts.

**Fix.** The entry is part of the key.

**Test.** `connections_from_one_port_of_a_proxy_to_several_entries_are_each_reset` fails with the old key.

**Cost.** None.
