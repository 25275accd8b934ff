# audit-6: one IPv6 announcement makes `picket status` fail

Rank 3. Open.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** On a quiet IPv4 node with no other peer to dial, `picket status` said that no peer is reached, and `picket handover` refused.

**Cause.** The test of reach uses an address that never worked, in a family that no host can dial.

**Fix.** Not attempted. Addresses with no route could be left out.

**Test.** None yet.
