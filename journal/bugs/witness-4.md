# witness 4: a planned restart goes on without the interceptor and the acceptor

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** With a routed address that took 4 s to move, five forwards that the tool had paid out for went on with no ruling, and were refunded. Refused channels opened.

**Cause.** The API closed first, and the instance stayed active while its address moved. After 3 s it took the tools for gone.

**Fix.** [A tool stays required](../required-tools.md). The address now moves first, and every way of leaving closes the API through one function, just before the lease is given up.

**Test.** `nothing_passes_without_the_word_of_a_required_tool_whatever_becomes_of_it`. The order is covered only by the script.

**Cost.** A tool that has ended for good must be released by hand.
