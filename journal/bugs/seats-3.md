# seats 3: a node that is full of channel peers admits no newcomer

True, and no fault of the code: it is the machine's limit on open files.

**Found** as a lead by a tester, a model.

**Evidence.** `kept_peers_leave_the_node_its_reserve_of_open_files` shows it: the caller waits, and is let in as soon as a peer leaves. Room could come only from a live channel peer, which any stranger could then
push out, or from the node's own reserve, which was [fleet 2](fleet-2.md). Dead connections give way within 15 s. The packaged unit allows 524,288 files, and the node warns under 16,384.
