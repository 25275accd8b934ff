# mixed-4: a name's dead A record costs over 10 s

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Peers that could be called only over IPv6 were dialled at their name's A record, then at the same address as announced, and only then at the AAAA.

**Cause.** The fix of [audit-2](audit-2.md) moved on within a name once for each round of all addresses.

**Fix.** All of a name's addresses are tried before the next one.

**Test.** `a_names_addresses_are_tried_in_turn` failed before the fix, once it had a second name.

**Second fix.** Each dead address still took 5 s, so two broke the promise. In the first round, one of several now gets 1.5 to 2.5 s, which covers a second SYN. Later rounds have the full time.
`dead_addresses_do_not_each_take_a_handshakes_time` shows it.

The wait between rounds also grew with each address that failed, and not with each round. With five addresses, a peer that was away for 10 s could wait 30 s. `more_addresses_do_not_make_a_peer_wait_longer` shows it.

**Cost.** A dead name with many records holds up that peer's other addresses, for about 2 s each. An address that loses two SYNs waits for the next round.
