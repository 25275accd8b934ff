# fleet 2: channel peers take the open files that the node keeps for itself

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** With 2,048 open files and peers that left silently, the active could not save its mark or read the chain's
credentials, and handed over.

**Cause.** Only handshakes and strangers were held to the peers' share of the files.

**Fix.** The workers count their connections together, and neither accept nor dial beyond that share. Near it, a peer is pinged
after 10 s of silence and has 5 s to answer. The bound alone was not enough: dead connections kept their places for 60 s, and
the script's channels did not open in time.

**Test.** `kept_peers_leave_the_node_its_reserve_of_open_files`, which failed without the fix, and
`a_full_node_is_quick_to_drop_a_peer_that_answers_no_ping`.

**Cost.** At the limit a caller waits for a connection to end, and a peer that takes over 5 s to answer a ping is dropped.
