# mover 6: `prove` refused an LND for the order of its addresses

Rank 2. Fixed.

**Found** by a tester, a model, on 0.7.0. With native SQL, and an IPv6 or onion address before an IPv4 one, `prove` said that the node had not signed its announcement.

**Cause.** LND's tables give addresses back by type. The import verified that announcement, and then used nothing of it.

**Fix.** It is not read.

**Test.** `the_nodes_own_announcement_need_not_verify_and_a_zero_conf_channel_stays_one`.
