# The lab's capture sees nothing that arrives by a tunnel

Open. It is a fault of the lab, and only with `--attach`.

**Found** by a model. The independent check, which demands each connection from the capture, found none there, while the lab passed the run.

**Cause.** Since `81c8052b` the capture drops all packets of a device with no link layer, so as not to count twice what passes the lab's own delay. If attached hosts reach the lab through a TUN device,
`superseded_messages`, `conflicting_segments` and the early ACKs are then judged on no packets, and show 0.

**So** the runs with [the peers in parts](../separate-machines.md#the-rate-with-the-peers-in-parts), which went through tunnels, show nothing about those three.

**Meanwhile,** copy the packets to a veth pair with `dup` of nftables. That lowers their time to live by one, so give the hosts one more. The capture should drop only its own device, and a run that captured no peer's data should be invalid.
