# With a source away, a successor showed the wallet twice

Rank 2. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** Six channels closed while one of two bitcoinds was stopped. After a takeover a wallet of 1 BTC showed 199,993,289 sat, in 6 runs of 8.

**Cause.** The successor bid before it had read the lead, and so replaced a child that had confirmed there. The balance then counted the claims on both.

**Fix.** Its first review waits until a source that is ahead has been read or has failed, for 30 s at most. A first version did not also wait for the lead to be proven, which off mainnet takes 2 s of
the other's silence. The tester's script passed, and its output still listed the false coins. The balance is mended with [sequel-5](sequel-5.md).

**Test.** `a_successor_replaces_no_child_that_a_lead_has_confirmed` in `crates/chain/tests/chain/outages.rs`.

**Cost.** While the sources do not agree, one that drips false blocks can delay a successor's claims by those 30 s.
