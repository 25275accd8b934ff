# A move of 8 s ended after 14

Fixed. No release had it. It was seen in one of three runs of `zones-slow-move.toml` at `e1bef9e9`, on a quiet machine, and in none of three of 0.8.0 in turn with them.
The run's logs were not kept. Times are in seconds after the fault.

| | That run | The other two |
|---|---|---|
| The address was first requested | 0.17 | 0.15, 0.17 |
| It moved | **13.96** | 8.20 |
| Connections ended | **916** | 6, 8 |
| Added wait of channels, p50 / p99 | **15.5 / 50.7** | 9.09 to 9.23 / 9.96 to 10.15 |
| Payments over 10 s | **3,144** | 49, 28 |

No payment failed, and no safety check found anything.

**Trace.** Ten runs side by side, eight of them small, did not show it. Of four at full size, two did. In both, the active held four hearings within a second, 4.6 s after its takeover,
and another host asked for the address just after the fourth.

**Cause.** Segments leave by the host that awaits the address, and their answers go where it still is. So that host seemed to lose them all, and was [heard](../one-judge.md) again and again. In the fourth
hearing the last two or four of its 16 peers gave no answer, and that convicted it. The lab's router then began the move afresh. After 9 s the node [seeks every peer](../stuck-address.md)
by its own addresses, which ended the connections.

**Wrong guess.** That the new host had stalled for 0.1 s, and [an heir](../asking-early.md) had claimed the address. That could happen too.

**Fix.** Nothing counts as lost while the address moves, or for 1.5 s after. Eight runs at full size, four at a time, then all moved on time, and ended 4 to 12 connections.

**Test.** `nothing_counts_as_lost_while_the_address_moves`.

**Why the hearing blamed it.** A hearing compared the hosts' totals, as if all had knocked at the same peers. Each host chooses them by its own copy of the state, once a second, and half are the
largest at which a dial has worked. From 3 s into a move the node dials from its own addresses, which changes that half, and the active knows it first. The list is in order of size, so the new peers come last, and a far one answers
too late. That fits the trace, but was found by reading: the old logs named no peers.

**Second fix.** Hosts are compared only on the peers that both tried, and that answered the witness within 170 of the 200 ms. No heir is named during a move.

**Tests.** `a_host_is_blamed_only_for_near_peers_that_another_has_tried_too`, and `a_stall_of_the_host_that_awaits_the_address_does_not_begin_a_slow_move_again`, which was seen to fail.
