# ci 51: the node took its own claim for the peer's, and never raised it again

Rank 1. Fixed.

**Found** as one failure in 434 runs of `a_batch_that_its_parts_cannot_replace_is_raised_whole`. The first answer was to give that test its preimages at once, which fixed nothing.
An independent tester, a model, then found this cause by reading, and showed it on a cluster. The test's own failure was never reproduced, so that it had this cause is inferred.

**Showed.** Two blocks came 0.4 s apart on slow disks, at the expiry of 120 HTLCs. 60 blocks later all 18,009,060 sat were unclaimed.

**Cause.** Any other transaction in a mempool counted as a rival, even the last version of our own, which the log has forgotten by then. So a review between logging a replacement and its broadcast
split the batch into parts that did not outbid it. Mempools refused the parts, and nothing was left to raise the batch.

**Fix.** A rival is a spend by another branch of the script, since only we can sign for ours. The bidder, the enforcer and `picket recover` now share that one test.
A replacement that a mempool refuses while it holds our last version now also raises the alert for refused transactions.

**Test.** `a_batch_is_raised_although_a_mempool_still_has_its_last_version`, seen to fail. The older test gets its preimages one by one again.
