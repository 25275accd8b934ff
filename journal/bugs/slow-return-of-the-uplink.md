# Once, channels took 25 s to resume after the uplink returned

Open, and not explained.

**Showed** in one run of the test `uplink`, with the node of c7768681 and the fix for [a lost ACK](ack-lost-in-the-dark.md), whose tunnel that test does not use. `resume_p99_s` was 25.4, and the median channel was as late.
The first forward took 0.9 s, and no payment counted as failed by the node. Payments started on time, so the peers were not [starved](starved-peers-in-tests.md). No transcript was kept.

**What set that run apart.**

- The peers checked 38,120 signatures, where other runs have 26,000 to 27,600. So sampled payments were probably failed and tried again, many times.
- The node parked three times: 5 s into the outage, and 7 and 9 s after it.
