# Zero-conf channels

## The problem

Wallets and their providers use a channel as soon as it is signed. An LND that asked 0.6.0 for one was refused, even with an acceptor's approval.

## How one is marked

| Option | |
|---|---|
| Take the alias for the short id at once | Gossip, the chain service and recovery all read a block's height from the short id |
| A new field and a new event | Two stored variants for one bit |
| **A `minimum_depth` of 0, as on the wire** | No release wrote it, and only level 2 does. `Channel::scid` still means a confirmed funding, and `Channel::usable_id` gives the alias until then |

Only the last was built. Each use of `scid()` was read and given to one or the other. Two of them mattered beyond a name. The ledger dropped a forward
whose channel had no id. And a funding that never came lifted a channel's doubt, since "no commitment can have been revoked", which is false here.

## The bound

What a peer has paid us over the channel, less what we have paid it, cannot exceed the capacity. So a vanished funding costs that at most.

| Option | |
|---|---|
| For each peer | An acceptor that approves anyone would bound nothing, since node ids are free |
| On our balance, checked for each HTLC | It allows more channels, but adds a shared counter to the path of a forward, and fails payments on a channel that was accepted |
| **On the capacity of all such channels, checked as one is signed** | It follows from the channels, so nothing is logged and a takeover cannot lose it |

The check at `accept_channel` only spares the peer a wasted funding. Channels that we fund count too: an outgoing HTLC cannot be timed out before the funding
confirms, so its source may be failed and the peer then claim it. A closed channel counts until it is gone, or each theft would make room for the next at once.
One that never carried an HTLC does not, so that the operator can clear an opening that a takeover cut short. The default of 0.1 BTC is a judgement, not a measurement.

## Reorganisations

The shard hears of the funding only at the default depth for the channel's size. Until then a reorganisation changes nothing that it knows, and afterwards the channel is
like any other. A short id from the first confirmation would have needed a way to move it, where today that closes the channel.
The depth ignores `channels.confirmations`, because a standby works it out from the channel alone.

## With LND 0.21.2

A private channel, one with only an alias, a public one and one that we opened each carried payments both ways: unconfirmed, after a takeover, and confirmed.

- LND keeps a private zero-conf channel under its alias for good, by its source, so our `channel_update` does too.
- Payments to the unconfirmed public channel failed at first. LND puts no hint for it into an invoice. With a hint given by hand they succeed.

## With other peers, and with faults

Core Lightning's channel, and a plain one of ldk-node's that an acceptor made zero-conf, carried payments both ways before and after a takeover.
After a reorganisation at two confirmations, those of LND and Core Lightning went on. ldk-node closed its own ("Funding transaction was un-confirmed").
Both refuse a zero-conf channel from us by default, so we have opened one only to LND. Eclair was not tried.

LND's funding was replaced by one of the wrong amount, with a forward pending each way. The forward into it was failed before its source expired, and the
payer's channel stayed open. After 2,016 blocks the books had lost the 290,002 sat that the channel had gained, and agreed with the balance.
Closes by agreement and by force, from each side and before the funding confirmed, were all swept.

## Not built

- Noticing a double spend. A peer does not tell us its inputs, and the mempool may never show them.
- An alert for a funding that is late.
- A zero-conf channel in a batch, which is dropped if another of its peers fails.
