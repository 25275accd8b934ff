# A standby that cannot send keeps the routed address

Fixed before any release. It broke the promised 10 s with one fault, and lost no payment.

**Found** by the independent check of 0.7.0, whose author is a model (seed 70899, routed, with arbiters).

**Showed.** Packets entered at a standby, whose packets to the peers were then dropped for 8 s. Nothing settled until the fault ended, and 99% of channels took 17.9 s with the faults around it.
Alone, at a tenth of the size, a cut of 30 s stopped forwarding for 30.6 s. The standby logged within 2 s that it reached no peer, and no other host asked for the address.

```toml
[[faults]]
at_s = 2
target = "active"
action = "handover"

[[faults]]
at_s = 10
target = "entry_host"
action = "partition"
from = "peers"
direction = "outbound"
for_s = 30
```

**Cause.** A host's failed tests counted against it only if no peer's packet had come through it for 2 s. In a one-way cut the peers' packets keep coming.
The rule for stalled connections moved nothing either, since at an entry it counts only narrow ones, and these were dark.

| What excuses failed tests | |
|---|---|
| Nothing | The address would move whenever the tests alone fail, or lag |
| Any packet, for a few seconds only | The same, later. And those seconds would be added to the outage |
| **A *receipt*: an acknowledgement of a segment that left through that host** | Chosen. The others were not built |

**Fix.** The active's end of the tunnel finds receipts, so no message between hosts has changed. A receipt from any peer will do, so one broken path moves nothing while another peer answers.
The path is never dark in such a cut, so nothing would undo TCP's back-off. The tunnel therefore keeps what has left since the last receipt, and sends it again after the move, with new permits. That part was not timed by itself.

The peers of `zones-slow-move` at a tenth of the size, and a cut of 25 s. One run each at a load average of 140 to 260, and the fixed build was barely optimised.

| The host that cannot send | Build | Longest gap | Added wait, p50 / p99 | Connections ended, of 325 |
|---|---|---|---|---|
| A standby with the address; a move of 1 s | Before | 26.6 | 34.3 / 75.8 | 80 |
| | After | 3.9 | 5.5 / 7.3 | 0 |
| The same, translated; a move of 3 s | After | 5.9 | 7.7 / 12.8 | 0 |
| [The active's, with the address](handover-outruns-the-move.md) | Before | 5.9 | 6.9 / 65.4 | 247 |
| | After | 4.1 | 6.3 / 63.8 | 204 |

**Tests.** `a_host_that_hears_peers_and_reaches_none_loses_the_address_in_time` and `a_way_out_that_comes_and_goes_moves_the_address_once` in virtual time, and
`a_host_that_cannot_send_loses_the_address_and_what_it_dropped_goes_again` on real sockets.

**Second fix.** Since [relay-3](relay-3.md), one busy peer no longer keeps the address where most are dark. If no peer has an IP address, there are no tests, and each other host now gets the address once, on trial.
That keeps connections. Its cost is two needless moves when all hosts share the outage, and more, ever more rarely, if knocks do not pass either.
`with_nobody_to_try_dark_peers_give_each_host_one_turn` and the [simulation](../lasting-faults.md) show it.

**Left.** At the hosts' own addresses, with no peer that has an IP address, such a host stays an entry. `with_nobody_to_try_a_fixed_entry_that_cannot_send_is_given_up` is expected to fail.

Giving it up would not bring a caller back sooner. Its connection is at that host's address, from which no reset gets out, so it calls again at its own timeout either way. It would only end the connections that outlive a shorter cut.
Nor could the node tell that host from one whose few wallets have gone to sleep. Only peers that are dialled by a DNS name would gain.
