# shelf 3: a channel acceptor is not asked about all of a burst of offers

Rank 3. Fixed.

**Found** as a lead by a tester, a model, by reading.

**Showed.** In a test with 500 offers, a tool that read at once was not asked about all. Such a channel is refused after 15 s.

**Cause.** Questions that did not fit a queue of 64 were dropped. Those that a new tool inherits are queued before it can read any.

**Fix.** The queue takes 16,384, as many offers as the node can hold.

**Test.** `a_tool_is_asked_about_every_offer_of_a_burst_and_so_is_the_next`, which failed first.

**Cost.** A tool that never reads can hold a few MB.
