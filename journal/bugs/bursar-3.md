# bursar-3: invoice streams stall the first worker

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With 50,000 open invoices, 3,000 read-only `SubscribeInvoices` streams held forwards and receipts for over 10 s.

**Cause.** Each batch of each stream walked every open invoice on the first shard. A worker ran jobs until its inbox was empty, and a forward needs several turns.

**Fix.** A turn takes only the tasks that are there at its start. Pages of invoices and payments, and their counters, wait in a queue of their own, which gets 1 ms after each
turn. Open invoices are indexed by their `add_index`, so a page costs its own length.

A limit on all jobs of a turn was rejected: mail would still wait behind the readers. Letting mail pass all jobs would reorder changes. A read that is put off only sees
a later state.

**Test.** `a_turn_serves_no_more_readers_once_their_share_is_spent_and_each_is_served_in_order`, and `open_invoices_are_found_by_their_indices_after_a_cancellation_and_a_takeover`.

**Cost.** About 60 bytes for each open invoice. On a busy worker, lists of invoices and payments wait behind the streams. Forwarding's speed was not measured.
