# listed 13: starved set-ups closed up to 380 new channels

No loss is known.

**Found** by the models that measured 0.7.0. The node's reason was always "the peer has lost updates".

**Cause.** A tester, a model, got the same closes by breaking connections just after `funding_created`. LDK then forgets the channel, and answers the node's
`channel_reestablish` with zeros. None of those channels had been funded. They did lock their peer out, which is [trace 3](trace-3.md).

**Left.** The first runs' records are gone, so what broke their connections is unknown. It was probably [the peers themselves](starved-peers-hang-up.md). Their set-ups could also [stall by the lab's fault](set-ups-stall.md).
A set-up of 696 channels, with lab and hosts on one core, closed none.
