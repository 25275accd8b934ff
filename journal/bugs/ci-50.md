# ci 50: the peer's commitment was raised at a bid that no block had seen

Rank 2. Fixed. It was first filed as a fault of the test.

**Found** by a loop of all the chain's tests on four crowded cores. `the_peers_commitment_ends_a_withheld_close` failed once in 13 runs there, and in none of 120 alone.

**Showed.** The close cost 5,365 sat, and the test allows 5,000. If the node saw the peer's commitment in a mempool before the block, it cost 18,587.

**Cause** of the 18,587. The child of one commitment starts from the bid for any other, so that a peer cannot reset the bid by swapping them. But ours was withheld, so no block had left that bid out.

**Fix.** The bid for a withheld commitment is not inherited. The test now waits until the node has raised the peer's commitment, and was seen to fail with 18,587 sat.

**The 5,365 sat were right.** The test lowered the estimate from 30 sat/vB to 1, and had the close confirm at once. The node could see that block before one source had told of the fall,
and a claim near its deadline pays the highest estimate. Waiting until the node shows the lower rate, which one source can bring about, still failed in 1 of 240 runs.
So a successor, which has heard no old estimate, sees the close. Four other tests that count fees after a fall wait for the lower rate. No limit has changed.
