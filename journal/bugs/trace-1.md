# trace 1: after a lost uplink, forwards waited 15 s or 3 s for their peer

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** All hosts lost their way to the peers for 15 s, or for 85 s. Forwards to idle wallets, accepted just after that, failed before the wallets had called again.

**Cause.** The uplink's return lengthened only the waits that were running. An idle connection is found dead a moment later, and in a long cut the wait had already run out.

**Fix.** A connection from before the return that ends within 15 s of it gets the whole wait, as after parking. So does each peer that was given up on during the cut.

**Rejected.** Stopping the clock while no peer answers. A small node whose few dialable peers are down would then never count any peer as away.

**Disabled channels.** A cut of over 75 s also disabled every channel, and those updates went out as the peers returned. Now absence disables a channel only once the node has had
some connection for 90 s on end. Without one, nobody could hear of it. The test is `a_long_cut_of_the_uplink_disables_only_the_channels_whose_peers_then_stay_away`.

**Test.** `only_a_peer_that_a_cut_uplink_may_have_lost_gets_the_whole_wait`.

**Cost.** Forwards to a peer that really left at that time wait up to 90 s.
