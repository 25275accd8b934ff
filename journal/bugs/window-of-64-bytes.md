# A takeover leaves a peer without window scaling a window of 64 bytes

Rank 2. Fixed. It was in every release that resumed sessions.

**Found** by a model that gave each real peer another TCP setting. With `tcp_window_scaling=0`, Core Lightning sent 200 bytes a
second after the first takeover, and payments waited 45 s and more. LND's ping timed out, and it hung up.

**Cause.** `connect` chooses a scale for the restored socket, and the repair set the agreed scales only if there were any. So our
kernel divided its window by 1,024, and the peer did not multiply it. Every test's peer was a default Linux.

**Fix.** The scales are always set.

**Test.** `a_peer_whose_tcp_has_no_options_can_still_send_much`.
