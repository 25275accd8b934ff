# Hold invoices

Swap services need `AddHoldInvoice` and `SettleInvoice`, which answered `UNIMPLEMENTED`. Such a service pays out on
seeing `ACCEPTED`, so that state is a promise, as a settlement is. The options below were weighed by reading the code;
only the chosen ones were built, and nothing was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where are held parts kept? | In the log, with the invoice. A successor treats them as it does a receipt's | In memory, as parts are while they gather. A successor would admit them afresh, and fail them for its limits, the invoice's expiry or too few blocks left |
| How is it stored? | Two new states of `Invoice`, whose fields are frozen. The preimage is zeros until it is known | Telling a hold invoice by a preimage that does not fit. The hash of zeros would then be paid at once |
| A part's channel closes | It stays held. The enforcer already waits for a late preimage, and the books take it as a forward's | Cancelling. The payer of a swap could then close, and keep both legs |
| When is it cancelled? | 18 blocks before the first expiry, as in LND. An unanswered preimage closes its channel at 16 | 3 blocks, as for a stranded forward. A confirmed settlement could then lose the race on chain |
| Settling on a stale tip, or in doubt | Refused, and to be repeated | Allowing it. That saves a swap while every bitcoind is down, but may confirm money that the payer has taken back |

The call that settles checks the deadline itself. The tick alone would leave a second, after a long outage, in which a
successor settles an expired payment.

After a write-off of history, the node may pay a hash that has an open invoice of its own, as that cannot have been
paid. That does not hold for a hold invoice, whose hash may be another node's, so it is left out there.

The first version refused at once on a stale tip. The test on a cluster then failed, because every successor's tip is
stale for a moment. The call now waits up to 10 s.

A test with LND then crashed all hosts, and had the payer close its channel meanwhile. No peer ever agrees on a closed
channel, so settling was refused with no end, and nothing showed that `picket vouch` would help. Settling is now allowed
once the peer's close has confirmed, as the claim needs no commitment of ours. That confirms money that is gone only if
the store has lost a cancellation, and its caller then settles the same invoice. A peer that just stayed away raised no
alert either, since an HTLC with no preimage had no deadline. A held one now counts.
