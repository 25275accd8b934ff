# Streams of events

LND has five subscriptions that dashboards and shops rely on. Only that of invoices has an index, and only there can a client resume.

## Invoices

The stream is a cursor over committed state. It keeps two numbers, and a hint from the shard wakes it. Catching up and following are the same
code, so there is no seam between them at which an event could be lost or doubled, and a slow reader costs no buffer.

The history is ordered by `add_index`, and has no table by `settle_index`. A new table would change the runs, which every host must make alike.
Receipts are numbered without gaps, so the stream knows when it has found them all. It reads paid invoices from the newest backwards until then.
That costs as many reads as invoices were paid among those added after the one that it wants, a thousand receipts at a time.
It has not been timed on a long history.

An invoice that was paid while the client was away is sent as open and then as paid. Sent only as it is, it would carry a `settle_index` ahead of
earlier receipts, and a client that was cut off there would miss them. One that was cancelled, or paid before the stream's first receipt, [comes as it is](bugs/paid-invoice-told-as-open.md).

## The others

| Design | Cost to forwarding | Misses |
|---|---|---|
| Events from the workers, the chain and the graph, each held until its commit | A hook at every change of state, with or without a subscriber | Nothing within an epoch |
| Compare two looks at the state that the lists already show | None without a subscriber. One snapshot a second with any number | A change that is undone within a second |

The second was built. It cannot disagree with the lists, and shows nothing uncommitted. The first was not tried: without an index, a client must list
after each takeover anyway. A watcher rests nine times as long as its last look took, up to 9 s.

A first test expected one order for the events of two channels. A close is read afresh while the view may be a second old, so only the order within a channel holds.
