# relay-11: a program on the active's host cannot call the node there

Rank 3. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** A call from a host to its own port for peers worked until that host became active.

**Cause.** The kernel drops a packet that comes through `picket-tun0` from one of its own addresses, and would route an answer past the tunnel.

**Fix.** The tunnel gives such a caller an alias in 169.254.97.0/24, which is the same on every host.

**Test.** `a_program_on_the_actives_host_can_call_from_its_own_address_and_from_the_routed_one`.

**Cost.** The API shows the alias. Such a connection ends at a takeover to or from 0.7.0.

**A slip.** At first a packet for a program on a lost host waited for that host's relay, ahead of all others. `a_packet_for_a_program_on_a_lost_host_holds_up_no_other` shows it.

**Second fix.** A program that calls from some further address of the active's host gets an alias that only this instance knows, so its connection ends at a takeover.
An instance has 40 of those. `a_program_can_call_from_a_further_address_of_the_actives_host` shows it.
