# chain 12: a funding that lost its only coin stays `opening` for ever

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as 8,999,056 sat counted twice, 2,400 blocks after a reorganisation had replaced the deposit.

**Cause.** A payment ended only when one of its own inputs was spent, and this one had none left.

**Fix.** The instance that follows a reorganisation remembers the wallet's displaced transactions. Once a rival of one has 6
confirmations, what descends from it and cannot be cancelled ends with that block, and is revived if the block is undone. A
funding's 2,016 blocks then begin.

**Test.** `a_payment_whose_only_coin_is_gone_for_good_ends`, seen to fail without the fix. The script is right.

**Cost.** None.

**After a takeover.** Every instance now notes the displaced transactions as it follows the log, and a successor looks for their
rivals among the wallet's transactions, where a sender's fee bump is. `a_successor_ends_a_payment_whose_only_coin_is_gone_for_good`
was expected to fail until then.

**A rival that pays us nothing, and a successor that started later.** An earlier note held that these need a record that 0.5.0 cannot
read. They do not. The rival is now logged among the block's wallet transactions, as strangers' children already were, and the displaced
inputs follow the checkpoint's record in its bytes, which 0.5.0's decoder leaves unread. Both
`a_successor_ends_a_payment_whose_only_coin_went_to_somebody_else` and
`a_successor_that_loads_a_later_checkpoint_ends_a_payment_whose_only_coin_is_gone` were seen to fail without this.

It stays as it was if an instance of 0.5.0 is active at the time: [seals 1](seals-1.md). Ending the payment after a time alone is unsafe, as the deposit may yet confirm.
