# relay-10: a planned move of a translated address ends busy connections

Rank 3. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** Each `picket entry move` ended 2 to 12 of 30 connections.

**Cause.** Until the move is proved, packets leave the old host, from its own address. Peers reset that unknown connection, and the reset was taken for one of the real connection.

**Fix.** No reset passes in while a translated address moves. A true one comes again.

**Test.** `a_reset_ends_a_connection_unless_a_translated_address_is_on_the_move` failed before the fix.

**Cost.** A connection that a peer resets during a move is noticed only after it.
