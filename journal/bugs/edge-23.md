# edge 23: any token shows an invoice with no amount

Rank 1. Fixed for readers. Whoever else has seen such an invoice can still use it, as with every node.

**Found** by a model that read the code and the journal.

**Cause.** The payee of such an invoice takes any amount from whoever knows its secret. A reader that also runs a node on the route could buy the preimage
for a millisatoshi, and keep the payment.

**Fix.** Until it is paid, its `payment_request` and `payment_addr` are shown only to callers that may add invoices.

**Test.** `a_reader_does_not_learn_the_secret_of_an_unpaid_invoice_without_an_amount`, seen to fail.

**Why the rest stays.** A hop that has the invoice can build an onion for any amount, with the right secret. The payee then gets the same bytes as from an honest payer of that amount, whom it must accept.
Only an offer (BOLT 12), whose payer names the amount before the invoice is made, ends that. `a_hop_cannot_buy_the_preimage_of_an_invoice_with_no_amount_for_a_satoshi` is expected to fail.

**Cost.** A tool that displays such invoices needs an `invoice` macaroon. LND shows them to any reader.
