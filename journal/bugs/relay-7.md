# relay-7: a stranger's bare ACKs prove the move of a translated address

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** The first ACK got the move command killed, and the address stayed at a dead host.

**Cause.** A relay takes the ACK flag for a packet from the middle of a connection.

**Fix.** The command runs to its end ([relay-2](relay-2.md)). And the active judges each proof: with translation, only a knock counts, or a packet on a channel peer's connection, its predecessor's included. No message changes, so relays of 0.7.0 will do.

**Test.** `a_stranger_is_answered_at_a_host_that_asks_for_a_translated_address_and_proves_no_move`, which replaces one that showed the bug.

**Cost.** Where knocks do not pass, a translated address counts as dark and on its way until the node has a channel peer.
