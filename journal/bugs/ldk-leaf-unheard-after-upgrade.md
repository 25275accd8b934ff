# An ldk-node whose only peer is the node stays unannounced after an upgrade

Rank 3. Open.

**Found** by a tester, a model, with a rolling upgrade from 0.6.0 under LND, Core Lightning and ldk-node.

**Showed.** The ldk-node announced itself once, during the upgrade. Ten minutes after `picket upgrade finish`, Core Lightning still had every other public node's announcement and
not that one. All its requests for invoices timed out, presumably because no payee could find a way for the reply. On a new cluster the same node paid both offers.

**Cause.** By the source: the store keeps a peer's alias and addresses but not its signed announcement, so a successor passes that on only once it hears it again. LND and Core
Lightning can be asked for theirs. LDK answers no such query, and sends it only to a peer that has asked for gossip on that connection. The node asks its three sources,
and any other peer only if its announcement is two weeks old. An announcement that was relayed once is fetched back from a source.

**Fix.** None yet. The node could ask a peer for gossip whenever it has no signed announcement of it. LDK then relays the whole network's gossip on that
connection, which ends the session's rest, so that needs a bound and a measurement.

**Test.** None. It takes a real ldk-node.
