# sieve 1: just after a takeover, `WalletBalance` waits for a slow bitcoind

Rank 3. Fixed. The fix of [lines 5](lines-5.md) caused it, and no release had it.

**Found** by an independent tester, a model.

**Showed** after 8 of 8 handovers. With the node three blocks behind a source that was slow to give blocks, the first call took 4.5 s, where it had taken 0.1.

**Cause.** The call waited for the chain thread, which asks for blocks before it first works out the reserve.

**Fix.** The thread works it out before its first turn, at the fee rates that its predecessor logged.

**Test.** `a_successor_knows_its_reserve_however_long_its_first_turn_takes`, in `crates/chain`, was seen to fail.

**Cost.** None.
