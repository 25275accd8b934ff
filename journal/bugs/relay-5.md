# relay-5: an active whose own end of the tunnel is dead stays active

Rank 2. Fixed for the device. Open for a firewall.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** With `picket-tun0` set down or deleted, or its firewall rule gone, no payment passed in 75 s, and the active looked healthy.

**Cause.** Only the routes were restored, and an error there was only logged.

**Fix.** The device is brought up with them. If it is gone, the instance exits, and a successor makes its own.

**Test.** `a_device_that_is_set_down_comes_back_and_one_that_is_deleted_is_reported` fails without the first. The exit was shown only by the tester's script.

**Cost.** None.

**Left.** A firewall that drops the device's packets. A handover on trial for dark connections would also fire for a faulty entry ([relay-3](relay-3.md)), so it needs a test of the last leg alone. `an_active_whose_firewall_drops_the_tunnels_packets_gives_way` is expected to fail.
