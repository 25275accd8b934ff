# graft-5: an order that was said to lapse was paid 30 blocks later

Rank 1. Fixed.

**Found** by a tester, a model. The connection ended just before the peer's `commitment_signed`. The order stayed `negotiating`, which
was said to lapse after six blocks, and paid when the peer returned.

**Cause.** A built transaction cannot be withdrawn, since LDK closes over a late `tx_abort`. The API gave both states one name.

**Fix.** A built transaction has the stage `signing`. The command answers with the stage that the list has. The manual says that whatever is
listed can still pay.

**Test.** `an_order_whose_transaction_is_built_is_listed_and_answered_as_one_that_cannot_lapse` in `crates/api`.

**Cost.** Such an order still waits for its peer for ever, and keeps its coins. Only a close ends it.
