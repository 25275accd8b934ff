# record 9: after a bitcoind restart or an uplink outage, the backlog fails at once for want of slots

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as 30 of 60 payments failed with `no-slot` in the instant that the chain source returned, and 16 to 30 after a cut of the uplink.

**Cause.** A forward waited for room only within 10 s of a takeover, a slow store or a late line. Other outages were not on that list, a
late peer was not either, and the 10 s ended a backlog that was still draining (core 8). Waits for small HTLCs' room also ran on while the
chain was away.

**Fix.** One rule for every kind of room, in `crates/router/src/schedule/wait.rs`. A burst gets 10 s whatever caused it, so an outage that
nobody noticed is covered too. A stale view, the uplink's return, a peer's absence and a line that could not be tried for 2 s count as
outages, and after one a line lasts while it moves. A forward carries its wait from the incoming channel to the outgoing one, so
`reconnect_wait_s` bounds the whole.

**Test.** `crates/router/tests/forwarding/waiting.rs`. `forwards_that_waited_for_the_chain_also_wait_for_a_slot` and the tests of the stale
view, the late peer, the awaited payer and the one bound were seen to fail.
The script is right.

**Cost.** On a channel that has just filled with HTLCs that are then held, a forward fails after up to 10 s, not at once. After an outage
one may be held for 90 s, not 40.

**Not taken.** Always waiting while the line moves would make every payer wait 90 s on a channel that is always short of slots. Having
newcomers yield to the oldest was undone in [coins 3](coins-3.md).

**The first fix was not enough.** Forwards that wait for a late peer keep their incoming channel's room for small HTLCs, so the next ones from
that payer still failed after 10 s. Shards now tell each other which peers they await
(`a_forward_waits_for_room_that_others_take_up_while_their_next_peer_is_awaited`, seen to fail).

**What stays,** by reading. The shards hear only of an uplink's return. A forward that is already waiting for room when the uplink is cut can run
out of its 10 s meanwhile.

**The whole load.** `workloads/default-limits.toml` runs the brief's load and faults on the shipped limits, with the wallet at its reserve, in 80 s. All runs
were at a load average of 120 to 210 on 32 cores. 0.5.0 failed 923 of 21,992 payments in one run, and the code just before this fix none in one run. With the
fix, 8 of 11 runs failed none, and the others 7, 313 and 426. In the two worst, payments already took 8 s before the first fault, so the guess is that the
starved peers stood still for 10 s; the failures' reasons were not kept. It is therefore not in CI. At a tenth of its size 0.5.0 passes it.
