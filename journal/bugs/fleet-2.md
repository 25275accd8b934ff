# fleet 2: channel peers take the open files that the node keeps for itself

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** With 2,048 open files and peers that left silently, the active could not save its mark or read the chain's
credentials, and handed over.

**Cause.** Only handshakes and strangers were held to the peers' share of the files.

**Fix.** The workers count their connections together, and neither accept nor dial beyond that share.

**Test.** `kept_peers_leave_the_node_its_reserve_of_open_files`, which failed without the fix.

**Cost.** At the limit a caller waits until a dead connection times out, up to 60 s. No live one is dropped for it.
