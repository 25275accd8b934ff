# chain 15: a stranger's dust counts as the reserve

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a forward of 3,000,000 sat on a wallet of 1,000 coins of 294 sat, whose timeout could never be made.

**Cause.** The cover, the alert and the check of withdrawals added coins up at face value.

**Fix.** All use `reserve::funds`. A coin that cannot pay for a claim alone counts less the fee of spending it, at 100 sat/vB or
the 2-block estimate. A successor's shards know of no funds until its wallet has loaded, and forwards wait for that.

**Test.** `a_strangers_dust_is_neither_cover_nor_reserve`, seen to fail on 0.5.0. The script is right.

**Cost.** A wallet of coins under 31,950 sat needs more to meet its reserve.

**A wrong first try** took the fee off every coin. A claim's cost already includes one coin, so that counted it twice, and the
script of record 7 could no longer be set up.
