# The node's own payments and invoices

## The problem

A routing node must pay itself round a loop to refill its channels. Through a takeover at any step, a payment must be
sent at most once, a received one must not be lost, and a caller on any host must learn the outcome. Forwards already
had such rules ([forwarding](forwarding.md)), but they rest on two channels, and here one of the two is missing.

## Where the state lives

| Option | Why not, or why |
|---|---|
| LDK's `ChannelManager` and its outbound payments | It owns its channels, and ours are not LDK's. Not built. |
| A thread of its own, as the chain service has | It needs its own mail, records, checkpoint and place in the simulation. Not built. |
| On the shard of the first hop's channel | The parts of one payment cross shards, so the bound on the total would need a lock or a protocol. Not built. |
| One shard stands in for the missing channel | Chosen. |

An attempt is logged on shard 0, and its id becomes the `Source` of an ordinary outgoing HTLC, under a reserved channel
key. So the successor's rule for forwards, "offer what no outgoing HTLC or kept outcome names", covers it, and so do
waiting for a peer, the limits on exposure and every outcome on chain. A paid invoice plays the outgoing channel: it
keeps the preimage until each part's channel has logged it. A forward gains three comparisons and no byte in the log. We
did not time that separately.

Parts that wait for the rest are not logged: they are in their channels, and a successor routes them again. The first
design routed every unsettled HTLC again, also those that a receipt counts. On paper that loses money: the
channel's shard may refuse the HTLC by a limit that has changed, before the preimage's mail arrives, and the invoice
then stands as paid. So `resume` treats counted parts as handed over.

Each rule was taken out once, to see that the router's tests notice.

| Taken out | Tests that failed |
|---|---|
| An offered attempt is not handed over again | 2 |
| A successor repeats a receipt's preimage | 3 |
| A retransmission gets its onion from the attempt | 2 |
| Counted parts are not routed again | None at first, since the mail's order hid it. One now does, with a successor whose limits are stricter |

## A paid hash after it has left the store

The store must not grow with the past, yet a hash that was paid last year must not be paid again.

| Option | Why not, or why |
|---|---|
| Keep the last N ended payments in the store | At most once would hold only for N payments, and one run of `bos rebalance` made 6 probes for 1 payment. |
| Look in the history, and give the shard a counter to notice what ended meanwhile | Needs a ring of recent hashes, and a retry. Not built. |
| Look in the history, under a lock for that hash | Chosen. A payment leaves the shard and enters the history in one record, so a look at the shard and then at the history misses nothing. |

The history's catalog keeps 32 bytes for each ended item, with six bytes of its hash, so a new hash reads no segment.
The price is that no payment is made while a segment is unavailable, and that the look is a linear scan.

## Repeated calls

The first rule was only a bound: attempts that have not failed never carry more than the total, and a call that
finds no room gets the attempt with the same route. That lets a standby repeat `SendToRouteV2` across a takeover,
which it may not do for a withdrawal. It was wrong for parts. A repeat of a 30% part found room, and the 70% part then
found none, so a takeover cost no money but failed the payment. Taking every identical route for a repeat would break
callers who send two equal halves one way. So the first host to see a call gives it a random number, which is logged
with the attempt. A caller's own repeat has a new number, and falls back on the bound.

## No oracle

An invoice's payment secret is a MAC of its hash, under a key from the node's. So the onion is checked where it is peeled,
and a probe gets the same answer, by the same code and with the same record, whether or not an invoice exists. A stored
random secret would have sent each probe to shard 0. It would also have let any stranger's probe put a new kind of record
in the log during a rolling upgrade.

LND shows an open invoice's preimage to a read-only token. We show it only once it is paid, since a node on the route that
knew it could keep a rebalance. `bos` does not mind.

We first took the secret to be enough to protect a loop. A review showed that it is not. A hop that has the onion of an
earlier attempt, or the secret, could pay an invoice with no amount for 1 msat, and keep the whole loop with the preimage.
So could a hop that had seen the invoice paid. Now a part counts only if its total covers what we are sending round, and a
loop needs an invoice that is still open.

## What LDK gives

It builds the onion, and writes and reads BOLT 11. Its reader of failures is private, and hides the code and the update,
so `payer.rs` derives the hops' secrets and reads failures itself. The secrets are logged with the onion, so that no
worker does curve work for a failure.

## What was run

| Run | Result |
|---|---|
| The router, with a takeover after each step of sending, of receiving two parts, and of a loop, from the whole log and from a checkpoint | passed |
| 5,300 seeds of the `payments` simulation, now with own payments and invoices paid in two parts | passed |
| A cluster with 20 loops through LDK peers, each stopped at another message, across a crash, a freeze and a handover; each call made on two standbys at once, and then again | one attempt each, and balances right to the msat |
| 7,880 loops of an invoice and a payment through a standby, with one crash | fees right to the msat; one spare invoice |
| LND 0.21.2, Core Lightning 26.06.6, Eclair 0.13.0 and ldk-node 0.7.1 pay us and are paid, also across a crash; LND in four parts | passed |

In the run of 7,880, a loop took 19 ms alone, and 64 callers made 460 a second. The machine had a load of about 30 on 32
cores, so these are only indications.

LDK sends a forward back over whichever of a peer's channels fits most tightly. The first cluster test therefore moved
nothing: each loop came back by the channel that it had left by. A rebalance can choose the last peer, and not its channel.
