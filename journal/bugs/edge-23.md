# edge 23: any token shows an invoice with no amount

No fix is possible within the protocol.

**Found** by a model that read the code and the journal.

**Evidence.** The payee of such an invoice takes any amount from whoever knows its secret, and the invoice holds the secret. Hiding `payment_request` from the read-only token would break
the tools that list invoices with it, as LND lets them. [Attacks](../../docs/internals/attacks.md#what-stays-open) has the advice: give invoices an amount. That the fees token can set a fee of zero is its purpose.

**Test.** `a_hop_cannot_buy_the_preimage_of_an_invoice_with_no_amount_for_a_satoshi` is expected to fail.
