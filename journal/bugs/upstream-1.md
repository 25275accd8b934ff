# upstream 1: a channel that a coinbase funds is never seen

Rank 1. Fixed.

**Found** by an independent tester, a model, from a public report on the BOLTs.

**Showed.** A miner funded a channel with its reward, pushed 3,000,000 sat and closed it by force. The channel never opened, and our balance was never swept.

**Cause.** The scan skipped each block's first transaction. With no funding seen, the close was not recognised either.

**Fix.** The scan notes a funding there too. It is deep enough at 100 confirmations, also after a reorganisation. The short id shows that it is a coinbase, so nothing new is stored.

**Test.** `a_coinbase_funds_a_channel_once_it_is_mature`, seen to fail.

**One that 0.8.0 had passed over** stayed unseen. Each new active now asks its sources whether a peer's missing funding is unspent, and adds it to its block, by an image of the state below level 4.
Reading those blocks again was rejected: any stranger could have 288 of them undone at a takeover. `a_successor_finds_a_peers_funding_that_the_scan_has_passed_over` was seen to fail.

**Left.** bitcoind knows nothing of a spent output, so one that was also closed before the upgrade stays unseen. Finding it needs a feature, a rescan of the chain.
