# patron 4: a close or a bump never starts behind a slow line of changes

Rank 2. Fixed. No release had it.

**Found** by a tester, a model, with long lists from the fees token.

**Cause.** The call asked for a sign of life at its turn, went to the back of the line, and found the answer too old at its next turn.

**Fix.** It asks every second while it waits, and starts at its first turn.

**Test.** `a_bump_keeps_its_place_in_a_slow_line_while_its_caller_answers`, seen to fail.

**Left.** A copy that a standby passes on is valid for seconds, so behind such a line it is refused, with nothing done. Call the active.
Its stamp is what keeps a stray copy from undoing a later change, so it cannot last longer.
`a_bump_that_a_standby_passed_on_keeps_its_place_in_a_slow_line` is expected to fail.
