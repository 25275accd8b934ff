# A parking at a floating address left far peers backed off, and ended six streams

Fixed. No release had it.

**Found** by a test with peers 300 to 400 ms away, on a starved machine. After two takeovers that no fault had caused, 55 payments stayed open for 19 s.
That run was not kept. A pause of the store just after a takeover then showed these causes, and ended 6 of 44 connections.

**Causes.** A floating address leaves its host while the gate is shut, so peers double their waits. Parking used to reset each busy connection, which hid that.
A trial's time also ran on meanwhile. And when peers answered again, each had a second and two round trips for a pong, by the measure of a restored
socket that had none yet, and although a stream on trial cannot send the ping.

**Fix.** Both ends are hurried after a parking. No trial's time runs while the address is away. The wait for a pong goes by the logged round trip, and spares a stream on trial.

**Tests.** `a_peer_is_hurried_after_a_parking_in_which_it_has_backed_off` and `no_trial_runs_out_while_the_address_is_away_or_when_the_uplink_returns`.
