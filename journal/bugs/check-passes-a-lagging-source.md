# `upgrade check` passed a host whose only source was behind the node

Rank 3. Fixed. The fix of [broker 2](broker-2.md) had not reached this command.

**Found** by an independent tester, a model, as a lead.

**Showed** with a bitcoind that was five blocks behind, and took itself for current. After its restart, that host could not have taken over.

**Cause.** The check tried the sources before it had read the log, and so compared them with nothing.

**Fix.** It holds them to the log's blocks, as a standby does. That also refuses a source on another chain.

**Test.** `the_check_refuses_a_source_that_lacks_blocks_which_the_node_has_seen`.

**Cost.** A dead source is reported only once the log has been read.
