# desk 5: after a write-off, a paid invoice's hash can be opened and paid again

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** `AddInvoice` with the `r_preimage` of a paid invoice was accepted, and a second payer paid it.

**Cause.** The check for an earlier invoice passed over written-off segments.

**Fix.** After a write-off the node cannot tell, so it refuses a preimage that the caller chose.

**Test.** `after_a_write_off_the_books_add_up_and_nothing_is_paid_twice`, seen to fail without the refusal.

**Cost.** A tool that chooses its own preimages can make no invoice after a write-off.
