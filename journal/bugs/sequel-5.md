# sequel-5: with a source away, one claim hid most of the wallet

Rank 2. Fixed.

**Found** by a tester, a model. With one of two bitcoinds stopped, one HTLC ended on chain. The wallet then showed a quarter of its
coins, and forwards failed for lack of cover.

**Cause.** A claim spent change that only one source had in a block. The balance then dropped the rest of that change, and gave the spent part no value.

**Fix.** `service/awaited.rs` counts each unspent output of the unconfirmed transactions that can confirm together. It leaves out one whose
parent has been replaced, which is the balance's half of sequel-6.

**Test.** `claims_in_a_row_that_only_one_source_has_confirmed_hide_none_of_the_wallet` in `crates/chain`. The replaced parent has no test of its own.

**Cost.** None.
