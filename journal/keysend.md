# Receiving keysend

`lncli sendpayment --keysend` to the node failed with `invalid_onion_payload`. The payer chooses the hash, so it may be
that of an invoice which was paid or cancelled. Only the history knows those, and a shard reads no disk. The options
were weighed by reading the code, and nothing was timed.

| Option | Outcome |
|---|---|
| Settle on the channel's own shard | Rejected. No invoice would tell a client of the payment |
| Add and pay an invoice at once | Rejected. A replay would be paid again, and a cancelled hold invoice would then read as settled |
| Wait in memory while the node looks in the history | Chosen. It takes the same lock and lookups as `AddInvoice` with a given preimage |

One task makes the lookups in turn. At most 1,024 keysends wait, for 30 s at most. One that is refused adds no invoice.
They also wait out a stale tip. Failing them for it failed a keysend just after a takeover, in the test on a cluster.

It is off by default, as in LND, because a stranger adds an invoice and a line of the books for a millisatoshi. While it
is off the answer is the old one. Custom records are dropped, since `Invoice` has no place for them. The node does not
announce feature 55, because its features are fixed for each format level. LND pays without it.
