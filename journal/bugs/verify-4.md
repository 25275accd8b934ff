# verify-4: a successor fails a forward whose settlement a stale tip held back

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** The tool settled in time on a stale tip, and the active crashed. When the chain returned with under 40 blocks left, the successor failed the forward unasked.

**Cause.** The settlement was only in memory, so [route-2](route-2.md)'s later limit was lost with it.

**Fix.** Where a tool is required, an inherited forward has that limit, and its question says so.

**Test.** `a_successor_with_a_stale_tip_keeps_what_the_tool_may_have_settled` failed before the fix, once it had this case.

**Cost.** A repeated question has a later `auto_fail_height` than the first.
