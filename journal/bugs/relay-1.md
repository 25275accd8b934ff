# relay-1: two hosts that are cut off together keep the routed address

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** Two standbys lost the active but not each other. One went on asking for the address beside the active's host, and no payment passed in 75 s.

**Cause.** A relay took any other host's greeting for being in touch, and the two passed each other the old placement for ever.

**Fix.** A relay asks only while an active is known to serve, by its greeting or by a placement whose version rises, or while it hears both other hosts. Otherwise it stops after 6 s, or 12 s behind a proxy, which would cut its connections. No message changes, so it works beside 0.7.0.

**Test.** `two_hosts_that_are_cut_off_together_stop_asking_until_the_cut_ends` failed before the fix.

**Cost.** With one host down, a takeover or a stall of the store that lasts longer than that now withdraws the entry until an active serves.

**Rejected.** An age inside the placement cannot be read by 0.7.0. Tying a standby's word to the store's quorum misses a cut of the tunnel's port alone.
