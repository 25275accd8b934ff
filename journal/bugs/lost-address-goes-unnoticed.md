# A busy node does not notice that the network has lost its routed address

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Two LND peers paid each other through a handover, and then the route to the address was deleted. Nothing passed for the 70 s that we waited. The move command
was not run, and `picket entry` said that the host carried the packets. And where a planned move left the address dark for 8 s, the slowest payment took 13.3 to 15.2 s in six runs.

**Cause.** Quiet meant a lost address only once a knock had arrived in that epoch, and only a quiet node knocked. A successor forgot the loss. And a path counted as
carrying for as long as its last relay answered, so neither end was made to send again when the address returned.

**Fix.** An active has the relays knock until it has heard one. Its successor inherits that, and a loss. A loss makes the path dark.
The deleted route then cost 4.2 and 4.3 s, and the dark move 8.0 to 8.3 s in four runs. The load average was 60 to 180.

A first version made a path dark that still worked: with translation, a relay that no longer asks calls no packet a proof. Any packet there now shows that the address has yet to leave.

**Test.** `a_node_that_was_never_quiet_fetches_its_address_back_too` and the four after it, in `crates/entry/tests/placement`. Each failed first.

**Second fix.** Where no knock passes, the address counts as gone once most connections are dark while another host reaches the peers, and nothing has arrived for 3 s. `an_address_that_is_lost_for_good_is_shown_as_dark_even_without_knocks` shows it, in virtual time.

**Third fix.** Only a connection with something to send could be dark, so without knocks an idle node noticed at its next ping, within 30 s.
The 16 largest peers at each entry now get a TCP keepalive after each second of silence, and two that go unanswered make a connection dark.
That also ends [porter-3](porter-3.md), the idle case of [fence-3](fence-3.md) and the wait of [relay-8](relay-8.md). `so_is_one_with_nothing_to_send_if_it_is_watched` shows it.

**Cost.** Up to 48 small packets a second each way. Every active now chooses those peers every 5 s or sooner, where it did so only during a stall.
If someone else takes a translated address away, the keepalives of the next 3 s may leave from another, and draw resets that end those connections.
With no peer that has an IP address, an idle node now makes its trial handover or moves in a shared outage of about 6 s, as a busy one did.
