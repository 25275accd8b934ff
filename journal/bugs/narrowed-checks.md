# Three checks skipped relays and siblings

A bug of the checker. Fixed.

**Found** by a model that read the history of the tests.

**Cause.** `4d8157b7` added cloud layouts and sibling channels, and left out the cases that its checks could not judge.

| Check | It passed | Now |
|---|---|---|
| A superseded instance is silent | Every connection behind a relay | From its first byte to its last `channel_reestablish`, a connection falls within one epoch. The record also has who made each captured packet, so all that a host sent falls within its own epoch. Both hold at a floating address too, and the second for slow readers |
| The ledger is exact | A missing or repeated line for a channel that the node had opened | Such a channel is found in `picket channels` by its capacity, which is unique, and its lines are compared |
| 99% of channels forward | A dead channel, if its sibling forwarded | The channel that carried a payment counts. The named one counts too only if the check has drained it, and it was reestablished on that connection |

**Test.** In `lab/check`: `test_a_greeting_through_a_relay_that_outlasts_its_epoch`, `test_late_packets_of_a_host_that_a_relay_hides`, `test_the_ledger_of_a_channel_that_the_node_opened`, and two cases of `StandIn`. Each failed with the loose check.

**Cost.** None.
