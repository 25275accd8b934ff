# salvage 2: recovery misses a running node whose hosts were all replaced

Rank 2. Fixed wherever the node answers at an address that the folder has.

**Found** by a tester, a model.

**A wrong turn.** With [setup 1](setup-1.md), the guard had begun to knock at a routed address. Only the peers' port answers there, so a new cluster passed for this one, and blocked its recovery. That knock was in no release.

**Fix.** The guard greets the routed address, the proxy and each announced address as a peer would. Only the holder of the node's key can answer, so a stranger blocks nothing.

**Test.** `a_node_on_other_hosts_is_found_at_its_peers_address_and_a_stranger_there_is_not_taken_for_it`.

**The limit.** A node that answers at none of the folder's addresses, because it has left them all or is parked, gives the command the same inputs as one that is lost, which it must recover. An onion address is not tried.
