# listed-22: `ClosedChannels` and `picket transactions` take much memory on an old node

Rank 2. Open, with no attempt and no test.

**Found** by a model that read [the design](../history-books.md).

**Cause.** Each reads its whole table into memory. `ClosedChannels` has no paging in LND's API, so its one answer must hold every close.
