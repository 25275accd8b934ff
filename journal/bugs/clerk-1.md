# clerk 1: an interceptor that hangs lets every forward pass

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** A frozen tool was cut off after 15 to 30 s. All 280 forwards were then paid, with those that it had been asked about, and nothing was logged.

**Cause.** Being cut off counted as a hang-up, and a hang-up resumed even what had been asked.

**Fix.** [A tool stays required](../required-tools.md). The log says when one leaves and why, and the status that it is missing.

**Test.** `nothing_passes_without_the_word_of_a_required_tool_whatever_becomes_of_it`, and `the_next_tool_is_asked_again_and_with_none_the_forward_fails_even_after_a_release`.

**Cost.** A tool that has ended for good must be released by hand.
