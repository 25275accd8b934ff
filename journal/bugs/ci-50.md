# ci 50: a test of what a close costs had two races

A fault of the test. Fixed.

**Found** by a loop of all the chain's tests on four crowded cores. `the_peers_commitment_ends_a_withheld_close` failed once in 13 runs there, and in none of 120 alone.

**Showed.** The close cost 5,365 sat, and the test allows 5,000.

**Cause.** The test lowered the estimate from 30 sat/vB to 1, and had the close confirm at once. The node could see that block before one source had told of the fall.
A claim near its deadline rightly pays the highest estimate, so the timeout cost 4,110 sat and not 139.

A second race was found on the way. If the node sees the peer's commitment in a mempool before the block, it raises that at the bid that it had made for its own. Forced to, it paid 18,587 sat.

**Failed attempt.** Waiting until the node shows the lower rate, which one source can bring about. The test still failed in 1 of 240 runs.

**Fix.** A successor, which has heard no old estimate, sees the close, and the peer's commitment goes straight into a block. Four other tests that count fees after a fall wait for the lower rate. No limit has changed.
