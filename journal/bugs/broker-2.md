# broker 2: a standby whose bitcoind is stuck counts as ready

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Both standbys' only sources stood six blocks behind the node's tip, and the status said that it was safe to restart the active. Nothing was forwarded after that.

**Cause.** A standby compared its source only with that source's own headers, and with the node's oldest remembered block.

**Fix.** A source that is over two blocks behind the log's tip does not count, and the status names it.

**Test.** `a_source_that_takes_itself_for_current_is_of_no_use_to_a_standby_behind_the_nodes_tip`, seen to fail.

**Cost.** After a reorganisation to a chain that is three blocks shorter, standbys count as having no source until the active follows it.
