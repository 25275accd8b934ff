# ci 32: a test of sabotage depended on what the last batch happened to hold

Rank 3. Fixed. The fault was the test's.

**Found** by a model that ran the cluster tests again and again, in `a_successor_one_batch_behind_is_caught`.

**Showed.** The sabotage went unseen in 13 of 48 runs on a very busy machine, once with only 11% of the payments late. It was not seen to fail on a quiet one.

**Cause,** by reading. The successor overlooks the last batch before the kill, and the audit sees that only if a later record contradicts it. Under a random load, nothing made that batch one that the successor must write again.

**Fix.** The test scripts one payment on a silent node. The peer loses the node's revocation and signature, and the active is killed at once, so the peer must send its commitment again.
The audit must then name a batch that does not follow from the log, where any uncommitted message did before. Other tests show that such a finding fails a run.

**Test.** It passed 180 runs of 180 on a busy machine, and fails with the sabotage off.
