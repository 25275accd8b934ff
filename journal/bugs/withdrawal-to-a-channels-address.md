# A withdrawal to the address of a waiting channel burns the coins

Rank 1. Fixed.

**Found** by a tester, a model, on a real bitcoind. `picket wallet send` paid 2,000,000 sat to an address that `open --psbt` had printed.

**Cause.** Only a handed transaction was compared with the offers.

**Fix.** Withdrawals and `close --to` refuse every offer's address, for the 2,016 blocks that it is remembered.

**Test.** `neither_a_withdrawal_nor_a_close_pays_a_channels_address`, seen to fail.
