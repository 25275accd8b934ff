# ops 6: the guide's `picket local` crashes in a loop beside a Lightning node on its default port

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** 83 instances died in 30 s of "Address already in use", and `picket local` ran on.

**Cause.** It kept port 9735, which a wildcard listener takes on every address. The port was first bound after a takeover, so such a host
looked like a healthy standby.

**Fix.** A new `picket local` meets peers on 9745. `picket node` tries the port as it starts, and refuses by name. A program that takes the
port later is still met only at a takeover.

**Test.** `a_host_whose_port_for_peers_is_taken_does_not_start`, and the port in
`a_local_cluster_keeps_its_state_and_leaves_nothing_running`. Both failed first.

**Cost.** None.
