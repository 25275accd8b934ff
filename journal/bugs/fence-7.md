# fence 7: peers that take no new connections forbid handovers, and chosen node ids own the test

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With the peers behind firewalls, an active whose bitcoind had died never handed over. The last instance, forwarding well, restarted every 6 s.

**Cause.** The test dialled the 16 lowest node ids, at addresses that might never have worked. Live connections did not count, and only a host that passed on
every count could be chosen.

**Fix.** Hosts are compared on each count apart: see [fence 12](fence-12.md). The peers tried are the largest by confirmed capacity, half of them at addresses
that have worked. Each weighs its capacity, and the largest no more than the next. A message on a live connection counts as much as any one peer. While the
active hears peers that no host can dial, standbys stay fit, so `picket handover` works. A random choice was turned down: cheap channels would still make up
most of a small node's peers.

**Test.** `peers_that_take_no_new_connections_neither_forbid_a_handover_nor_cause_one`, `one_peer_can_neither_move_the_lease_nor_keep_it_in_place`,
`neither_many_small_peers_nor_one_huge_one_outweigh_the_rest`, `low_ids_whose_addresses_never_worked_do_not_crowd_out_one_that_has`.

The script was wrong once at a later commit, on a machine shared with many others. A lease had expired before its fault, so the script stopped the active and not a
standby, and counted both takeovers. The last instance then crashed once, 4 s into its turn. Its log was not kept, so that is not explained; a stall of the
machine does that ([core 4](core-4.md)). No takeover had this bug's cause, `unreachable`. At `45d5f60` both forms of the script were right, and so were four runs
of four that first moved the lease in the same way.

**Cost.** Each host goes through its channels once a second. Two or more peers that hold over half of the tested weight can still cause handovers, as often as
the back-off allows.
