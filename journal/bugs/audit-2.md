# audit-2: a name's dead address is drawn again and again

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** Peers had a name with a working A record and a dead AAAA record. After a takeover, a sixth of them took 10 to 40 s.

**Cause.** Each dial drew one of the name's addresses at random.

**Fix.** They are tried in turn, IPv4 first.

**Test.** `a_names_addresses_are_tried_in_turn` fails with a random draw.

**Cost.** The log keeps only the name, so a dead first address costs its 5 s at every takeover that does not resume the session.
