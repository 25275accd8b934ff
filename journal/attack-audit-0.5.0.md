# A review of 0.5.0 against the known attacks

A review of the changes since 0.4.0 by a model that wrote none of them. It read the code, and wrote tests against the
simulated chain and peers. It is no substitute for an audit by people, and nothing in it met a real mempool.

## What was examined

Invoices, payments and loops; the graph and the search; the limits on HTLCs that could not be claimed; the full store;
batched openings, bumps and stranded payments; tokens, streams, the channel acceptor and the record of actions; early
fulfils and the standbys' verdicts; and the books' reading and pruning of the wallet. The store, the lease, session
resumption and the order of a backlog were not read. Every test that [the list](../docs/internals/attacks.md) names exists. Those of rows
from [the last review](attack-audit.md) were not read again.

## Found and fixed

The first six have tests that failed before their fixes.

| Fault | Seen as | Fix |
|---|---|---|
| A peer could send our `open_channel` back, and relay our answers. We would be both ends of one output. The inbound end then passed for the commitment that a funding waits for, so the coins would go out while the channel, or its whole batch, was given up. With both ends complete, only one would hear of a close, in 0.4.0 too | The node accepted its own `open_channel`. An inbound channel on our output sent the funding out. The steps between were followed by reading | A funding key that we are proposing with is refused, on any shard and in either message. Only channels that we fund release a funding |
| A hop could buy the preimage of a loop, if its invoice had no amount, or had been paid | A part for half the loop was fulfilled. A loop for a paid invoice was sent | A part's total must cover our payment. A loop with the secret of an invoice that is not open ends here, with the failure that it would have met |
| HTLCs just over the threshold added almost nothing to their commitment's bid, since the threshold and not the fee was taken off. Any number could be lost, up to 15% over it | 40 HTLCs of 38,000 sat missed their deadline at 100 sat/vB | Each counts its value less its claim's fee, or nothing if it would not be claimed |
| What an unconfirmed claim would win counted as the wallet's. A peer could lift the limit on HTLCs with one that it then took back, and a withdrawal could spend the reserve | A wallet of 6,000,000 sat was shown as 8,000,000 | A transaction counts for no more than the wallet put into it |
| Any token could read a pending keysend's preimage | It was in the attempt's route | It is shown once paid |
| Announcements of channels that do not exist cost their source nothing. They kept bitcoind reading blocks, and made the graph look so large that honest sources were dropped for knowing too little | Every source was dropped | Sources are compared with proven channels, and answer for their claims |
| A peer can fill a commitment's slots until its fee is more than an HTLC is worth. The list of open losses did not have this, and it was the largest on it | With 450 small HTLCs at 50 sat/vB, no commitment was confirmed for one of 1,000,000 sat, and one was for 1,400,000 | A new channel has a slot for each 200,000 sat, not 50,000. That cuts the loss to a quarter and does not end it |

The slots were weighed by argument, and **their cost to honest payments was not measured**. A channel of 25,000,000 sat now has 125,
where Eclair and Core Lightning give 30, and one of a bitcoin still has 483.

| Other option | Why not |
|---|---|
| Forward only HTLCs that are worth the commitment as it is | The peer pads it afterwards |
| Charge small HTLCs' weight to their budgets | It covers only those that we offer, so half at best |
| Pay for the commitment whatever it protects | It ends the peer's profit, and raises our loss |
| 30 slots everywhere | Too few for a busy channel whose payments take a second |

For the reflection, refusing an inbound channel whose funding is a transaction of ours would also do. But the shards do not know
the wallet's transactions, and it would miss two proposals that are answered with each other's keys.

## Suspected, and sound

- **Paying twice.** A shard answers only after its turn is in the history, and calls for one hash take turns, so no payment ends unseen between the two looks.
- **A loop's retry.** A hop that fails an attempt and delivers its onion anyway has paid the whole amount itself.
- **Preimages.** A receipt is logged before any part is settled. A forward never looks at the invoices.
- **Waiting for room.** An HTLC that waits has no outgoing one, and fails within 10 s, so it closes no channel.
- **Verdicts.** A claim holds the terms, the contents and every signature, and none of its fields is left out on the wire. The channel
  compares all of it again. A standby's word is trusted, but a standby has the seed.
- **Early fulfils.** They wait for their commit like any message, and are sent again with the signature after a reconnection.
- **Batches.** A takeover drops a transaction only if one of its channels has no commitment, and then it was never sent.
- **Tokens.** The fees token cannot set an expiry gap under 40 blocks. It can give forwarding away for nothing. Transactions are listed without
  witnesses, and actions without preimages. A test now goes through every call.

## Left open

[The list](../docs/internals/attacks.md#what-stays-open) gained three losses: padding, invoices with no amount, and routing fees. Its bound for a
short wallet was untrue when a spike makes it short, since the limit acts only on new HTLCs.

Padding on channels from before 0.5.0 is the largest, and only reopening them lowers it. Even on new
channels, Eclair's and Core Lightning's 30 slots risk about a quarter as much.
