# teller 7: a reorganisation derived every address again

Rank 3. Fixed. It is what the fixes of [the slow takeover](addresses-slow-a-takeover.md) left.

**Found** by a tester, a model, with LND.

**Showed** in 2 of 2 runs on a crowded machine, with 100,000 addresses given out. A reorganisation of one empty block stopped `WalletBalance` for 18 s and forwards for 8 to 9 s, and caused a handover.

**Cause.** BDK cannot forget a transaction, so the wallet is built anew, under the lock of the chain's state. That derived its addresses too. Each pruning and each [early funding](sweep-10.md) did the same.

**Fix.** The new wallet gets the old one's scripts, through BDK's cache of them.

**Tests.** `a_reload_derives_no_address_again`, seen to fail with the cache left empty, and `a_reload_gives_the_wallet_of_a_cold_start`.

**Cost.** After its first reload the active holds one more copy of each script. A reload still copies them all under the lock.
