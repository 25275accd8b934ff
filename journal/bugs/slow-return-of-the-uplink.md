# If the node parks while the uplink is out, channels take 25 s to resume

Rank 2. Fixed.

**Showed** in one run of the test `uplink`, with `resume_p99_s` at 25.4. Payments started on time, so the peers were not [starved](starved-peers-in-tests.md).
The node had parked three times: for 3 ms at 5 s into the outage, and 7 and 9 s after it.

**To reproduce it,** add to `uplink.toml` a `freeze` of `store_majority` for 0.5 s, at 10.5 s and at 42.5 s, and run it at a tenth of the size. Neither freeze was tried alone.

| `resume_p99_s` | 9dc31c08's transport | 2b1bbd6 |
|---|---|---|
| With the freezes | 25.1; 25.3; 25.2 | 23.0; 23.7; 18.9 |
| Without | 0.7; 1.1; 1.2 | 1.0 to 1.8 in five runs |

**Traced,** in one run, to two peers whose old connections ended only 55 and 57 s after the cut. That is when a near peer retransmits for the eighth time.

**The likely cause,** not confirmed: parking resets connections that have unacknowledged output, and the outage swallows the resets. The uplink's return revives only connections that the node still has.
A peer that refuses a second connection then holds the old one until it retransmits.

**Fix.** The resets of ended connections start afresh when the uplink returns. With the freezes, `resume_p99_s` was then 3.2, in one run on a busy machine.

**Test.** `a_reset_that_the_outage_swallowed_is_repeated`.

**Cost.** None.
