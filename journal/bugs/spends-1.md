# spends 1: withdrawals and openings reach bitcoind late, behind repeats of earlier ones

Fixed.

**Found** by a model that ran withdrawals and openings under faults on a busy machine.

**Showed** in one run of four: 36 withdrawals and 2 openings that had been answered as successful were not at bitcoind when the script
ended. That run's node logs were not kept, so the cause below is inferred for it; a repeat missed none of 3,192. With no fault, and a proxy
that takes 50 ms over each broadcast, 50 withdrawals made 1,263 broadcasts, and the last arrived 72 s after its answer. None was lost.

**Cause.** Each withdrawal, bump or funding queued every unconfirmed transaction again, and a source is sent one at a time, oldest
first. A claim would have waited in the same queue.

**Fix.** Only the new transaction is sent. All are still sent again at each block, and one that leaves a mempool at once.

**Test.** `a_new_payment_or_child_does_not_send_the_earlier_ones_again`, seen to fail without the fix. Behind the proxy, 50 withdrawals
now make 50 broadcasts.

**Cost.** A transaction that bitcoind has refused is tried again at the next block, and no longer also at the next payment.

**Left.** The queue does not drop repeats, so it still grows while blocks come faster than a source takes all that is unconfirmed.

**Two suspicions that came to nothing.** `Handle::withdraw` says "the node is stopping" only if its reply is dropped. The service answers
every command that it takes, only tests stop it, and a panic ends the process before anything unwinds. And `Bidder::bump` would return the
old child if no replacement could be built, but its budget includes the parent's fee, which covers what a replacement must add:
`a_bump_pays_its_rate_however_little_that_is_above_the_last` passed with no change.
