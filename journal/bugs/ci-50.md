# ci 50: a test of what a close costs had two races

A fault of the test. Fixed.

**Found** by a loop of all the chain's tests on four crowded cores. `the_peers_commitment_ends_a_withheld_close` failed once in 13 runs there, and in none of 120 alone.

**Showed.** The close cost 5,365 sat, and the test allows 5,000.

**Cause.** The test lowered the estimate from 30 sat/vB to 1, and had the close confirm at once. The node believes a fall only once both sources have told of it, so a claim could still pay the old rate.
With the fall held back until both claims were out, the close cost 8,582 sat.

With that mended it still failed in 1 of 30 runs. If the node sees the peer's commitment in a mempool before the block, it rightly raises that for the overdue HTLC, at the bid that it had made for its own.
Forced to, it paid 18,587 sat, against 1,394.

**Fix.** The test waits until the node has the lower rate, and so do four others that count fees after a fall. The peer's commitment goes straight into a block. No limit has changed.
