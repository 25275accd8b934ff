# load 1: an outage of 4 s fails accepted dust payments

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** with a payer that sent 500 sat eight times a second. After a takeover or a store stall of 4 s, 7 to 11 of 80 were locked in and
failed at once.

**Cause.** `admit` in `crates/channel/src/channel/receive.rs` rejected incoming dust over the bound for good, and an outage delivers a whole
backlog under one signature.

**Fix.** Such an HTLC keeps its route. The router holds the same bound as it routes, over the dust that it has routed and the dust that it
has offered on that channel, and the rest [waits](record-9.md).

**Test.** `dust_that_gathered_during_a_takeover_waits_for_room`, seen to fail.
`incoming_dust_past_the_limit_is_not_forwarded_also_by_a_successor` holds the bound.

**Cost.** Dust past the bound fails after 10 s, not at once, and is listed as `exposure`. If 0.5.0 takes over, it forwards the dust that was
waiting at that moment, within the outgoing channels' bounds only.

**Both directions** share the bound, so two channels could each fill it with dust for the other: [links 3](links-3.md). That cost a few forwards. Now such a
forward, which was never offered, is handed back once to its incoming channel, and waits there without taking up room.
`dust_that_fills_a_channel_one_way_leaves_room_for_the_other` was seen to fail. Dust for a channel that is full of held dust fails a second later.

[Purse 2](purse-2.md) has since replaced the hand-back, and the place where the bound is held.
