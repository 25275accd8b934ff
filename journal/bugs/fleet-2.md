# fleet 2: channel peers take the open files that the node keeps for itself

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** With 2,048 open files and peers that left silently, the active could not save its mark or read the chain's
credentials, and handed over.

**Cause.** Only handshakes and strangers were held to the peers' share of the files.

**Fix.** The workers count their connections together, and neither accept nor dial beyond that share. Near it, a peer is pinged
after 10 s of silence and has 5 s to answer.

**Test.** `kept_peers_leave_the_node_its_reserve_of_open_files`, which failed without the fix, and
`a_full_node_is_quick_to_drop_a_peer_that_answers_no_ping`.

The tester's script no longer gets through its set-up at 2,048 files, probably because that has more live peers at once than their
share holds. Dead connections were a wrong guess at the cause: finding them sooner changed nothing there. At 2,304 files the script
is wrong without the fix and right with it. Both held again at `45d5f60`. The script assumed the bug: its 2,858 peers must all connect to open their
channels, and 2,048 files leave them 1,536 unless they take the node's own.

**Cost.** At the limit a caller waits for a connection to end, and a peer that takes over 5 s to answer a ping is dropped.
