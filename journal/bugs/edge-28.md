# edge 28: a rebalance cannot choose the channel that it returns by

No fix is possible within the protocol.

**Found** by a model that read the code and the journal.

**Showed.** With two channels to an LDK peer, each loop came back by the one that it had left by: see [own payments](../own-payments.md).

**Evidence.** Our route names another channel for the last hop, but BOLT 4 lets a peer forward over any of its channels to the next node. We could only fail the loop, which moves nothing either.

A caller's own repeat of one part looks the same as a second part of that size on that route, which is allowed. It can fail the payment, and never pays more than the total. A standby's repeat has a number, and is known.
