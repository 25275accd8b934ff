# trace 1: after a lost uplink, forwards waited 15 s or 3 s for their peer

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** All hosts lost their way to the peers for 15 s, or for 85 s. Forwards to idle wallets, accepted just after that, failed before the wallets had called again.

**Cause.** The uplink's return lengthened only the waits that were running. An idle connection is found dead a moment later, and in a long cut the wait had already run out.

**Fix.** A connection from before the return that ends within 15 s of it gets the whole wait, as after parking. So does each peer that was given up on during the cut.

**Rejected.** Stopping the clock while no peer answers. A small node whose few dialable peers are down would then never count any peer as away.

**What stays.** During a cut of over 75 s, peers are still logged as away and their channels disabled, until the uplink returns. A successor that takes over in that time inherits it.

**Test.** `only_a_peer_that_a_cut_uplink_may_have_lost_gets_the_whole_wait`.

**Cost.** Forwards to a peer that really left at that time wait up to 90 s.
