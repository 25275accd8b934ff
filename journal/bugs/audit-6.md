# audit-6: one IPv6 announcement makes `picket status` fail

Rank 3. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** On a quiet IPv4 node with no other peer to dial, `picket status` said that no peer is reached, and `picket handover` refused.

**Cause.** The test of reach uses an address that never worked, in a family that no host can dial.

**Fix.** IPv6 addresses that have never worked are left out, if the host has a route to none of them.

**Test.** `an_ipv6_address_with_no_route_is_tried_only_if_it_has_worked`.

**Cost.** None.
