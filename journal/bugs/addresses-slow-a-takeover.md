# The wallet's used addresses slowed every takeover

Fixed, but for the addresses that a wallet has used already.

**Found** by a model, while looking for all that a closed channel leaves behind.

**Showed.** Loading the wallet derives every address that it has used, and new forwards wait for that. A node that closes or opens a channel in each
block uses 52,560 a year. These are single runs of `Wallet::load`, on 32 cores with a load of 120:

| Addresses for change | Time | Added memory |
|---|---|---|
| 1 | 0.05 s | |
| A year's | 4.4 s | 12 MB |
| Five years' | 23 s | 69 MB |

**Fix.** After 500, the addresses take turns. That adds about 40 ms at any age. Nothing new is stored, and 0.6.0 watches the same addresses.

**Cost.** Addresses are used again. The channels of a routing node are public, and already name most of its change and sweeps. A private channel's close is now linked to those too.

| Rejected, without being built | Why |
|---|---|
| Watching only the newest addresses, and those that hold a coin | A late payment to an old one, such as a cooperative close that its peer held back, would go unseen |
| Keeping the wallet loaded on standbys | A cold start and the memory would still grow |
| Storing the scripts | A checkpoint would grow by 1 MB a year |

**Test.** `a_wallet_that_every_block_pays_stops_deriving_addresses` in `crates/chain`, seen to fail.
