# mixed-5: two large callers that lose power move the routed address

Rank 3. Fixed before any release had it.

**Found** by an independent tester, a model.

**Showed.** The address left a healthy host, while eight other peers went on paying there.

**Cause.** The fix of [relay-3](relay-3.md) compared dark callers with other hosts' tests, which cover only peers with an address.

**Fix.** Most of those must be dark too.

**Test.** `a_dark_entry_is_avoided_only_while_another_host_reaches_most_peers` failed before the fix, once it had this case.

**Cost.** With under two peers that can be dialled, a dark entry is kept.
