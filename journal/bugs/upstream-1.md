# upstream 1: a channel that a coinbase funds is never seen

Rank 1. Fixed.

**Found** by an independent tester, a model, from a public report on the BOLTs.

**Showed.** A miner funded a channel with its reward, pushed 3,000,000 sat and closed it by force. The channel never opened, and our balance was never swept.

**Cause.** The scan skipped each block's first transaction. With no funding seen, the close was not recognised either.

**Fix.** The scan notes a funding there too. It is deep enough at 100 confirmations, also after a reorganisation. The short id shows that it is a coinbase, so nothing new is stored.

**Test.** `a_coinbase_funds_a_channel_once_it_is_mature`, seen to fail.

**Left.** Blocks that an older release has examined are not read again, so a channel that it missed stays unseen.
