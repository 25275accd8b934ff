# A standby's path trial sends more than promise 2 allows

Rank 3. Fixed in [the second version](../health-by-progress.md#the-second-version). No release had it.

**Found** by an independent tester, a model.

**Showed.** In a [path trial](../health-by-progress.md), standbys send peers a handshake, an `init` and a ping through a gate that is always open.
The promise lets an instance without an epoch make only bare TCP connects. The key is made for the call, so neither a channel nor the node's connection is touched.

By reading, the lab's capture counts each such packet among `superseded_messages`, as sent "by an instance that held no epoch".
So a run in which most connections stall would fail. No fault of a workload drops only large packets.

**Fix.** There is no such trial. Naming it in the promise would not have done: only the peer that is called can tell it from a call under the node's key,
and excusing all data from a standby would blind the check.

**Test.** `an_active_whose_path_loses_large_packets_hands_over` runs under the lab's capture.
