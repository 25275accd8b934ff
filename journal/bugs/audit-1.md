# audit-1: one IPv6 peer hides the loss of the IPv4 uplink

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** The site lost IPv4 for 30 s, and forwarding resumed 17 to 28 s after its return. A routed address never left a host that had lost IPv4.

**Cause.** Any one answer, of either family, showed that the uplink was up. So its return revived no connection.

**Fix.** An outage of the family with most of the tested capacity counts too. Counting only that one caused [mixed-1](mixed-1.md). The routed case is [relay-3](relay-3.md).

**Test.** `an_outage_of_all_peers_or_of_the_main_family_ends_at_its_first_answer` uses the new interface, so it was not run on the old code. The lab has no IPv6, so the whole was shown by the tester's scripts.

**Cost.** None.

**Left.** The other family's connections still wait out TCP's back-off after an outage of their own.
