# A lost host ends over 40% of the connections, and a workload stopped saying so

Rank 3. Fixed for one loss, though not in every run on a busy machine. Two in a row end half.

**Found** by a model that read the history of the tests.

**Showed.** `864f605a` took `connections_ended_share = 0.4` out of `zones-own-loss`, which then passed with 67%. It also cut the outage from 20 s to 10 s, there and in `zones-proxy-loss`, and added a second loss, which ended 49% behind the proxy.

**Cause.** A peer that knows every host's address keeps the connection that is greeted first. That was mostly the active's, which needs no hop between zones.

**Fix.** A call at an entry that has more than its share waits 0.1 to 0.2 s, so that its twin elsewhere wins. At half size on a busy machine, the loss of the active's host ended 63.7% before and 33.7% after, in one run each.
Three more runs at three tenths ended 34.4%, 34.7% and 48.9%. The last was at a load average of about 100, and is not explained. In another, a standby's loss ended only 11.5%, so there too the spread was uneven. The median channel still waited about 22 s in each, since a payment has two ends.
A first version held back only channel peers, and changed nothing: a peer is a stranger when it calls to open its channel.

**Test.** `peers_that_call_every_host_at_once_are_spread_over_them`, which had all 36 at one host.

**Cost.** That wait, also for a caller that has no twin. A peer that keeps the first TCP connection to open, and greets on no other, is not moved.

**The second loss.** After one loss every connection is at one of two hosts, so one has at least half, and the workload may strike that one. Only ending sound connections could spread them again.
Both workloads are back to what they were before `864f605a`. The standby's loss has a workload of its own for each layout, with the same limit of 40% and an outage of 20 s.
Two losses in a row go on as `zones-own-two-losses` and `zones-proxy-two-losses`, with the same limit of 40%, which they are expected to miss.
CI has no expected failure for it: only a real cluster spreads its callers, and a chance takeover there would change the count.
