# A peer can pin its splice, so that no commitment confirms

Rank 1. Closed after 0.9.0 for a splice that the operator has neither ordered nor allowed, and bounded for the others. Found by reading, and shown on the simulated chain.

**Showed.** The peer hung 24 small transactions on an unconfirmed splice, or 63 under Core 31's rules, and fees then rose. Our commitment on the splice found no room, or its child none.
Our commitment on the old funding did not bid, since the splice was in every mempool. An HTLC whose preimage we had could have expired.

**Cause.** Up to Core 30, the exception for one more child needs a single ancestor, and our child has two. No package replaces a transaction that has two descendants.
The peer needs no output in the splice for this: its own commitment and anchor will do. So any splice can be pinned, ours too.

| Option | |
|---|---|
| An output of ours in each splice, to raise it by | The peer's commitment takes the one extra place first |
| An input of ours in each, to replace it with a single transaction | It works. But each peer could then tie up a coin, learn it, and name the fee that we pay for it |
| A least fee rate, and only confirmed inputs | A taproot input can be broadcast with a larger witness than we were shown. Core Lightning's change is taproot |
| No HTLCs until it confirms | Payments must go on |
| **Bound what is at stake** | Chosen |

**Fix.** From the order or the `stfu` until a candidate is deep, a channel has at most a twentieth of its capacity pending each way, or 1,000,000 sat if that is more. A peer can take about as much from any channel, by
[padding](edge-1.md) or [pinning](full-cluster.md) its commitment. No splice begins while more is pending. And once a block has passed with no close on the splice in a mempool, or if the splice is too heavy to pay for,
the commitment on the old funding bids to replace it. From Core 31 that confirms.

**After 0.9.0** we looked again for a way past the pin, and found none. An input of ours does not close it after all: its replacement must outbid up to 100 kvB at just under the going rate, which at
20 sat/vB is twice the stake. An output of ours works only in a splice that has no output of the peer's. So only the stake can shrink. Refusing all but allowed peers would have done that, but stops wallets for no gain.

The twentieth now holds only for a peer in `channels.splice_peers`, and for our own splice while the peer has neither added a coin nor kept its signature. Any other splice has `max_dust_sat` at stake, at most 50,000 sat
by default, which a peer can already cost us at any time. From its first block it has the twentieth.

**Cost.** A larger payment leaves by another channel or fails, under a limit that `picket failures` names. A peer that is not allowed cannot splice while more than dust is pending.

**Left.** Up to Core 30, a twentieth can be lost in a splice that the operator has ordered or allowed, if fees stay above its rate until the HTLCs expire. So it can if a reorganisation undoes a splice's first blocks.

**Tests.** `a_splice_with_no_room_for_our_commitment_or_its_child_is_outbid_where_a_mempool_allows_it`, `a_channel_has_little_at_stake_either_way_until_its_splice_is_deep`,
`a_splice_of_a_peer_that_is_not_allowed_has_no_more_at_stake_than_dust_until_it_is_mined`, `with_more_pending_such_a_peer_neither_splices_nor_adds_a_coin_to_our_splice` and
`no_splice_begins_while_much_is_pending_either_way`.
