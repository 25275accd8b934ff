# `picket fund` could start after its caller had given up

Rank 1. Fixed, and never released.

**Found** by a model, by reading.

**Cause.** A call's consent is taken once, by the first thing that it asks of the chain service. For a handed funding that was the list of sources, which were then
asked for the funding's block. That can take many seconds, and the funding was logged afterwards.

**Fix.** Asking a source takes no consent.

**Test.** `a_funding_waits_for_no_source_once_it_is_found_to_be_wanted`, seen to fail.

**Cost.** None.
