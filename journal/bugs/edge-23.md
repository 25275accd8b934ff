# edge 23: any token shows an invoice with no amount

Rank 1. Fixed for readers. Whoever else has seen such an invoice can still use it, as with every node.

**Found** by a model that read the code and the journal.

**Cause.** The payee of such an invoice takes any amount from whoever knows its secret. A reader that also runs a node on the route could buy the preimage
for a millisatoshi, and keep the payment.

**Fix.** Until it is paid, its `payment_request` and `payment_addr` are shown only to callers that may add invoices.

**Test.** `a_reader_does_not_learn_the_secret_of_an_unpaid_invoice_without_an_amount`, seen to fail.

**Cost.** A tool that displays such invoices needs an `invoice` macaroon. LND shows them to any reader.
