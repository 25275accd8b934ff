# relay-5: an active whose own end of the tunnel is dead stays active

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** With `picket-tun0` set down or deleted, or its firewall rule gone, no payment passed in 75 s, and the active looked healthy.

**Cause.** Only the routes were restored, and an error there was only logged.

**Fix.** The device is brought up with them. If it is gone, the instance exits, and a successor makes its own.

For a firewall, the tunnel watches whether its own kernel acknowledges input. If nothing is for 0.3 s, it calls the node through the device, and after three unanswered calls the active is unhealthy, shows no host as carrying, and hands over.

**Test.** `a_device_that_is_set_down_comes_back_and_one_that_is_deleted_is_reported`, `a_firewall_that_drops_the_devices_packets_is_found_and_so_is_its_repair` and `an_active_whose_firewall_drops_the_tunnels_packets_gives_way`. On a whole cluster, `an_active_whose_firewall_drops_the_tunnels_packets_hands_over` and `one_whose_tunnels_device_is_deleted_gives_way_too`.

**Cost.** A look-up in a table for each packet, not measured. A standby with such a firewall still looks well, so a takeover there costs a second one, about 2 s later.

**Rejected.** A handover on trial for dark connections would also fire for a faulty entry ([relay-3](relay-3.md)). Unacknowledged input alone would let a stranger move the lease. The call alone would blame a firewall that admits only the proxy.
