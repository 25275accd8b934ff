# The lab's set-up stalls: "channels did not open"

A bug of the lab's. Fixed.

**Found** by a tester, a model. A hub with 600 channels stopped at about 200, although a capture showed that the node had answered.

**Cause.** A peer announced itself again for each ready channel, until it saw one announcement go out. LDK holds gossip back while it awaits a pong, and
reads nothing more once a megabyte waits. So it never read that pong.

**Fix.** After 32 tries on a connection, the gaps between them double.

**Test.** `a_busy_peer_that_keeps_announcing_itself_still_hears`, seen to fail. It has no node. With six hubs of 600 channels and the same node, the old lab
left 2,133 channels unopened, and the new one opened all in 25 s. Each ran once.
