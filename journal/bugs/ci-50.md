# ci 50: a test counted fees before the node had heard of their fall

A fault of the test. Fixed.

**Found** by a loop of all the chain's tests on four crowded cores. `the_peers_commitment_ends_a_withheld_close` failed once in 13 runs there, and in none of 120 alone.

**Showed.** The close cost 5,365 sat, and the test allows 5,000.

**Cause.** The test lowered the estimate from 30 sat/vB to 1, and had the close confirm at once. The node believes a fall only once both sources have told of it, so a claim could still pay the old rate.
With the fall held back until both claims were out, the close cost 8,582 sat.

**Fix.** The test waits until the node has the lower rate. So do four others that count fees after a fall. No limit has changed.
