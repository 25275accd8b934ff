# The wallet's used addresses slowed every takeover

Fixed for takeovers. A cold start still derives the addresses that an older wallet has used.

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
| Storing the scripts | A checkpoint would grow by 1 MB a year |

**Test.** `a_wallet_that_every_block_pays_stops_deriving_addresses` in `crates/chain`, seen to fail.

**A second fix,** for addresses that are used already, and for those given out for deposits. A standby derives them ahead, 16 at each tick, and a takeover derives only the rest.
It costs each standby the memory in the table. A standby that has just started needs about 16 s for a year's, and a takeover before that waits for what is left.

**Test.** `a_standby_derives_every_used_address_ahead_and_gets_the_wallet_of_a_cold_start`. It fails if nothing is derived ahead, and
`a_takeover_keeps_the_addresses_that_were_derived_ahead` fails if the wallet derives them again. No test shows that the standby's tick asks for them, or times a takeover with an old wallet.
`a_cold_start_derives_no_more_addresses_for_an_older_wallet` is expected to fail.
