# console 1: LNbits takes payments and never credits them

Rank 1. Fixed.

**Found** by a tester, a model, with LNbits 1.6.2 over gRPC.

**Showed.** The node collected three payments, and the customer's balance stayed 0.

**Cause.** LNbits checks each payment with `invoicesrpc.LookupInvoiceV2`, which was missing. A missing call is harmless if a tool meets it before money moves, and not after.

**Fix.** That call, by hash or by secret. The rest of the kind was sought among LND's calls that ask about something already done:

| Call | Verdict |
|---|---|
| The other eight that LNbits 1.6.2 makes | They were there |
| `walletrpc.GetTransaction`, after a withdrawal | Added |
| `LookupHtlcResolution` | LND refuses it too, unless it is told to store resolutions |
| `LabelTransaction`, `DeletePayment`, `DeleteAllPayments`, `DeleteCanceledInvoice` | They only tidy up, and no credit depends on them |
| `RegisterConfirmationsNtfn`, `RegisterSpendNtfn` | Loop needs `DeriveNextKey` first, and is refused there. Other swap tools were not tried |

A keysend's custom records are still not kept, so a tool that credits an account by one cannot. Keysends are off by default.

**Test.** `a_shop_finds_its_invoice_by_hash_or_by_secret_however_old_it_is` and `a_withdrawal_is_found_by_its_id`, in `crates/api`.

**Cost.** No index has secrets or transaction ids, so those two lookups read the history. A lookup by hash does not.
