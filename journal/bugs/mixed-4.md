# mixed-4: a name's dead A record costs over 10 s

Rank 2. Narrowed to 5 s.

**Found** by an independent tester, a model.

**Showed.** Peers that could be called only over IPv6 were dialled at their name's A record, then at the same address as announced, and only then at the AAAA.

**Cause.** The fix of [audit-2](audit-2.md) moved on within a name once for each round of all addresses.

**Fix.** All of a name's addresses are tried before the next one.

**Test.** `a_names_addresses_are_tried_in_turn` failed before the fix, once it had a second name.

**Cost.** A dead name with many records holds up that peer's other addresses.
