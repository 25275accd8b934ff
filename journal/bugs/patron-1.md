# patron 1: large `AddInvoice` requests take a gigabyte and hold up other calls

Rank 3. Fixed.

**Found** by a tester, a model. Thirty requests of 4 MiB with empty route hints took the active from 62 MiB to 1.2 GB.

**Cause.** A change is decoded twice, once for the record of actions, and an empty item grows a hundredfold.

**Fix.** Such a request has at most 64 KiB, and is refused before it is decoded.

**Test.** `a_change_far_larger_than_any_invoice_is_refused_before_it_is_decoded`, seen to fail.

**The larger changes** and REST could still bring two million empty items. Both now count their fields before they decode any, and stop at 65,536.
`a_change_with_more_fields_than_any_needs_is_refused_before_it_is_decoded` and a case of `a_bad_request_is_refused_with_its_reason_and_changes_nothing` were seen to fail.

**Cost.** `picket fees` takes at most some 65,000 names at once.
