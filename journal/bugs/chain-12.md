# chain 12: a funding that lost its only coin stays `opening` for ever

Rank 2. Partly fixed.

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

**Still open** if the takeover comes before that sixth block, and either the rival had confirmed and pays us nothing, or the
successor started after the next checkpoint, or it runs 0.5.0. `a_successor_ends_a_payment_whose_only_coin_went_to_somebody_else` is
expected to fail. The payment then raises the alert for refused transactions for good. The log would have to keep the displaced
inputs, in a record that 0.5.0 cannot read. Ending it after a time alone is unsafe, as the deposit may yet confirm.
