# The check let a doubt excuse a waiting forward

A bug of the checker. Fixed.

**Found** by a model that read the history of the tests.

**Showed.** Since `f69c4f66`, a payer could wait for a closed channel if any channel was in doubt at any time after an outage had begun.

**Cause.** Three waiting payers were taken for a false alarm. They were [a bug of the node's](closed-sibling-holds-forwards.md).

**Fix.** The excuse is gone. The node ends such a wait once a close that its log accounts for is final, and no run of the check loses a committed state.

**The first version** kept the excuse for a channel that had itself stayed in doubt. No list shows a closed channel, so it had to infer that from the others.

**Test.** `test_a_doubt_excuses_no_wait_for_a_closed_channel` in `lab/check`.

**Cost.** `judge` does not read records of that first version, which list each channel's doubt.
