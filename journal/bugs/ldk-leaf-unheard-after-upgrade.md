# An ldk-node whose only peer is the node stays unannounced after an upgrade

Rank 3. Fixed, but not tried with ldk-node.

**Found** by a tester, a model, with a rolling upgrade from 0.6.0 under LND, Core Lightning and ldk-node.

**Showed.** The ldk-node announced itself once, during the upgrade. Ten minutes after `picket upgrade finish`, Core Lightning still had every other public node's announcement and
not that one. All its requests for invoices timed out, presumably because no payee could find a way for the reply. On a new cluster the same node paid both offers.

**Cause.** By the source: the store keeps a peer's alias and addresses but not its signed announcement, so a successor passes that on only once it hears it again. LND and Core
Lightning can be asked for theirs. LDK answers no such query, and sends it only to a peer that has asked for gossip on that connection. The node asks its three sources,
and any other peer only if its announcement is two weeks old. An announcement that was relayed once is fetched back from a source.

**Fix.** Every five minutes, once the graph is synced, the active asks for gossip from each peer of an announced channel whose announcement it cannot pass on. It asks once on a connection, and on at most
eight connections of a shard. LDK heeds only the first request on a connection, and so still sends its next announcement, which ldk-node makes each hour.

**Cost.** Such an LDK relays its gossip until the connection ends. A leaf has none.

**Test.** `a_peer_whose_announcement_the_network_lacks_is_asked_once_on_each_connection` has the shard's part. The node's choice of peers has no test.
