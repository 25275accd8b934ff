# A few payments of offers stalled

Most likely no bug of the node's.

**Found** by a tester, a model, whose peers all paid each other's offers at once. 3 of 96 payments stalled, and 3 of 96 in a second run.

**Cause.** All six were between an ldk-node with only a private channel and the public Core Lightning. That ldk-node connects to it directly for onion messages, and its log has
Core Lightning's warning on that connection: "Ratelimited onion_message: exceeded one per 250msec". The warning comes only once, so not each stall was tied to a dropped message.

**Not shown.** By its source, Core Lightning takes four messages at once from a peer, so it would also drop the rest of a longer batch of ours. No run was seen to lose one that way.
