# listed-22: `ClosedChannels` and `picket transactions` took much memory on an old node

Rank 2. Fixed, as far as LND's calls allow.

**Found** by a model that read [the design](../history-books.md).

**Cause.** Each call read its whole table into memory, whatever it was asked for. So did a subscription at each new block or final close, and a caller that waited for one close.

**Fix.** Blocks are merged from the runs one leaf at a time, and a page keeps only the transactions that it lists. `picket transactions` asks for 20,000 at a time, and keeps the rows of its period.
Those who need a few closes keep only those.

**What cannot be fixed.** `ClosedChannels` has no pages, and `GetTransactions` need not name one. Such an answer is one message, which must be whole before it is sent, so it takes memory in proportion to its own length.

**Cost.** Each page reads the whole table, and twice after a write-off. Memory was not measured on a large history.

**Tests.** `a_page_keeps_nothing_but_its_own_transactions` and `pages_of_any_size_list_each_transaction_once`. `known_bug_the_closed_channels_of_an_old_node_are_one_message_of_any_size` is expected to fail.
