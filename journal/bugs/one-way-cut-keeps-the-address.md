# A standby that cannot send keeps the routed address

Rank 2. Open. It breaks the promised 10 s with one fault, and loses no payment.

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

**Cause,** from reading `sure_defect` in `crates/entry/src/links.rs`. A host's failed tests count against it only if no peer's packet has come through it for 2 s. In a one-way cut the peers' packets keep coming.
Why the rule for stalled connections moved nothing either has not been traced.

**Not tried.** Let arriving packets excuse failed tests for a few seconds only, or only packets that acknowledge new data. Dropping the excuse altogether would move the address whenever the tests alone fail, or lag.

**Test.** `a_host_that_hears_peers_and_reaches_none_loses_the_address_in_time` is expected to fail. `a_lost_uplink_moves_the_address_unless_peers_still_get_through` pins the present rule.
