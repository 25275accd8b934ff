# audit-1: one IPv6 peer hides the loss of the IPv4 uplink

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** The site lost IPv4 for 30 s, and forwarding resumed 17 to 28 s after its return. A routed address never left a host that had lost IPv4.

**Cause.** Any one answer, of either family, showed that the uplink was up. So its return revived no connection.

**Fix.** Only the family with most of the tested capacity counts. The routed case is [relay-3](relay-3.md).

**Test.** `one_small_peer_of_the_other_family_does_not_speak_for_the_uplink` covers only the choice of family. The lab has no IPv6, so the whole was shown by the tester's scripts.

**Cost.** None.

**Left.** The other family's connections still wait out TCP's back-off after an outage of their own.
