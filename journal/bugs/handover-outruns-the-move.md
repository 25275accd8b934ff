# A handover outruns the move of the address, and ends connections

Rank 2. Fixed.

**Showed** in the runs for [a one-way cut](one-way-cut-keeps-the-address.md), with that file's first fault left out. The active's host had the routed address, and could not send to peers.
Another host asked for the address, and 0.8 s later the active handed over, before the move of 1 s was done. Of 325 connections 204 ended, and 247 before that fix. The added wait was 64 s at p99.

**Likely cause,** not traced. Bytes that no peer has received are only in the old active's kernel and tunnel. The successor finds those streams broken, and resets them.

**Fix.** A handover for the peers or the chain source waits while the address moves, for up to 30 s, and for 1.5 s after that. With fixed entries it waits while a [brief cut](brief-cut-ends-connections.md) is waited out. Without a source it waits 7 s at most, since forwards stop after 10.

In two runs since, 15 and 0 connections ended. The first was on a machine so busy that the active parked.

**Test.** `a_handover_waits_for_the_address_to_move_but_not_long_without_a_source` and `a_move_counts_as_mending_until_what_waited_has_left_or_it_is_slow`.

**Cost.** Peers over IPv6 or Tor, which are outside the tunnel, wait that much longer.
