# closer 1: a close that miners take and our source refuses was pinned

Rank 1. Fixed.

**Found** by a tester, a model, that was trying the fix of [sequel-1](sequel-1.md). 0.9.0 has it too.

**Showed.** A payee kept back its last revocation, and had a simple close signed with the lock time 21, or at 0.3 sat/vB. The node's bitcoind refused it, and the miner's took it with two descendants.
No child of ours got in, our commitment could not replace it, and the payee took 5,000,000 sat.

**Cause.** That fix limited only the scripts of such a close. Its author had thought of the lock time, and wrongly left it to the deadline.

**Fix.** No simple close is signed while a failed HTLC is in a commitment of the peer's. `closing_signed` has the lock time 0 and pays what relays, and the peer's script there must be P2WPKH or P2TR.

**Test.** `no_simple_close_is_signed_ahead_of_a_revocation`.

**Cost.** If an honest peer never repeats its last revocation in a simple close, the channel is forced at that HTLC's deadline.
