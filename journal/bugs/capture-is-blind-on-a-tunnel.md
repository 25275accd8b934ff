# The lab's capture saw nothing that arrived by a tunnel

Rank 3. Fixed. It was a fault of the lab, and only with `--attach`.

**Found** by a model. The independent check, which demands each connection from the capture, found none there, while the lab passed the run.

**Cause.** Since `81c8052b` the capture dropped all packets of a device with no link layer, so as not to count twice what passes the lab's own delay. If attached hosts reached the lab through a TUN device,
`superseded_messages`, `conflicting_segments` and the early ACKs were judged on no packets, and showed 0.
So the runs with [the peers in parts](../separate-machines.md#the-rate-with-the-peers-in-parts), which went through tunnels, show nothing about those three.

**Fix.** The capture drops only the lab's own two devices. An audit that captured no data for a peer makes the run invalid, if the hosts are attached or a peer got a message that needs a commit.

**Tests.** `what_comes_by_a_tunnel_is_captured_unless_that_is_the_labs_own` and `an_audit_whose_capture_missed_all_that_a_peer_heard_is_blind`.

**Cost.** Attached hosts with a floating address, which the capture cannot tell apart, now give an invalid run. They passed unaudited.
