# clerk 2: a stall of the store, or a standby's crash, bypasses the tools

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** After a stall of 5 s, a forward that the interceptor refused was paid, and a channel opened with no question.

**Cause.** A host ends its streams when it loses the store, and the active could not tell that from a tool that had left.

**Fix.** [A tool stays required](../required-tools.md).

**Test.** `nothing_passes_without_the_word_of_a_required_tool_whatever_becomes_of_it`, and `with_lnds_behaviour_only_the_tools_own_hang_up_does`.

**Cost.** A tool that has ended for good must be released by hand.
