# packs 5: after a write-off, a paid invoice that is dated ahead is sent again

Rank 2. Fixed for segments of format level 2.

**Found** by an independent tester, a model, from another's lead.

**Showed** in 2 of 2 runs. An invoice that was dated 100 s ahead was paid, and that segment was written off. Once its date had passed, `pay` sent a second HTLC for
a hash whose preimage was out. LND refused it, and the node then reported the invoice as unpaid.

**Cause.** `ensure_newer_than_losses` took an invoice that is dated after the write-off for a new one, and the first payment took any date.

**Fix.** No invoice that is dated over a day ahead is paid. After a write-off, an invoice must also be dated over a day after the last lost payment can have begun.
Payments are numbered, so the node knows whether one is lost, and that it began before the next one and before the write-off.

**Not taken.** Refusing every invoice from the future, or allowing only minutes, would shut out payees with a fast clock or a wrong time zone, which 0.5.0 pays.
A record of such invoices outside the history would need no wait, but is a new stored format.

**Test.** `after_a_write_off_the_books_add_up_and_nothing_is_paid_twice` now offers invoices that are dated ahead, and was seen to fail.
`a_lost_payment_began_before_the_next_one_and_before_the_write_off` covers the bound. The tester's script is right.

**Cost.** If a write-off takes a payment, others' invoices are refused for up to a day, and the error says for how long. There is no wait if it takes none, or if a later payment
is over a day old. An invoice that is dated over a day ahead is always refused.

**What that left.** No date was checked for what 0.5.0 or `SendToRoute` paid. If such an invoice was dated over a day ahead, nothing that remained could tell it from a new one.

**At level 2** the log keeps each segment's paid hashes until they are in a run, and a segment that is written off is folded with them. So a paid hash is refused whatever its date,
and no other is in doubt. `a_paid_hash_outlasts_its_segment_and_no_other_is_in_doubt` fails without that record.

**If a run of hashes or the manifest is written off,** a payment also looks in every run of hashes on that host's disk, listed or not, and in the payments' own table. A hash that either shows as paid is refused whatever its date.
Each process reads that table once for each lost run. `no_lost_run_makes_a_paid_hash_look_new` and `a_lost_manifest_makes_no_paid_hash_look_new` show it.

**Left.** The rule of dates is all there is for a segment of level 1, for one that stayed lost while 25,000 later hashes pushed its own out of the log, and where both tables are lost.
Two histories that differ only in the hash paid there then leave the same files. So the node would have to refuse every invoice for good, or ask for an override at each payment, which LND's calls cannot carry.
`--accept-data-loss` is that override, given once. `a_paid_hash_outlasts_a_segment_of_level_1` is expected to fail. It shows the lost hash, and not the second payment.
