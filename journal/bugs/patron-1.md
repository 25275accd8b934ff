# patron 1: large `AddInvoice` requests take a gigabyte and hold up other calls

Rank 3. Fixed for LND's changes that carry no transaction.

**Found** by a tester, a model. Thirty requests of 4 MiB with empty route hints took the active from 62 MiB to 1.2 GB.

**Cause.** A change is decoded twice, once for the record of actions, and an empty item grows a hundredfold.

**Fix.** Such a request has at most 64 KiB, and is refused before it is decoded.

**Test.** `a_change_far_larger_than_any_invoice_is_refused_before_it_is_decoded`, seen to fail.

**Left.** Picket's own changes, `SetFees` among them, and those that need `onchain:write` may still have 4 MiB.
