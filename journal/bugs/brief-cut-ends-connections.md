# A cut of a few seconds ends connections that would have survived

Rank 2. Fixed.

**Found** by a model that tested the fix for [a one-way cut](one-way-cut-keeps-the-address.md). Each row is one run on a busy machine, with the peers of `zones-slow-move` at a tenth of the size.

| What cannot send to peers | Build | Connections ended, of 325 | Added wait at p99, s |
|---|---|---|---|
| A standby, for 4 s, behind a proxy that waits 6 s | Before that fix | 0 | 7.5 |
| | After | 108 | 30 |
| The same, for 2.5 s | After | 0 | |
| The active's host, with the routed address, for 3 s | Before | 48 | 54 |
| The same, translated | After | 67 | 60 |

**Causes,** from reading the code.

- Behind a proxy, a path is lost as soon as its host has no uplink. Arriving packets used to excuse a one-way cut, however long. Now one of about 3 s counts, as a silence of 3 s does.
- When the active reaches peers again, `uplink_returned` ends each connection that has backed off three times, also if its peer cannot be dialled.

**Fix.** A fixed path is kept for 3 s after its uplink is found to be out, and the first receipt has the tunnel send again what it holds.
At the uplink's return, ICMP errors undo the back-off of both kernels, and a connection ends only if it then answers no ping. After an outage of up to 8 s, a peer that cannot be dialled has as long again to answer.

The cuts of 4 s behind a proxy and of 3 s at the active's host then ended no connection, and cost 7.3 and 6.7 s at p99. That is one run each, on a busy machine.

**Test.** `a_brief_cut_from_the_peers_loses_no_fixed_path`, `what_a_cut_has_dropped_goes_again_at_the_first_receipt` and `a_connection_that_has_backed_off_is_kept_and_sends_again_at_once`.

**Cost.** A fixed entry whose uplink stays out is given up after about 6 s, and not 3.

**Rejected,** by reading. Sending again after any second without a receipt: on a quiet node, the unanswered dials of two absent peers would pile up and go again at every ping.
