# Paths flap when thousands of peers connect at once

Rank 2. Fixed.

**Found** by a model that ran `zones-own-loss.toml` on 0.7.0.

**Showed.** The active logged 945 changes of a path in 14 s of set-up, with no fault. Another set-up logged 26,000, and never opened most of its channels.

**Cause.** A relay counted as silent while its latest answer was a lease old, even if answers kept coming. A queue of about that length made its path dark and carrying in turn, often for under 20 ms. Each return sent the unconfirmed packets again and ended the dials under way, which fed the queue.

**Fix.** A relay is silent if no answer has come for a lease, or all have been late for a second more.

One set-up at full size logged 298 changes before the fix and 4 after, but the machine was about twice as busy the first time.

**Test.** `a_queue_that_delays_answers_darkens_a_path_only_if_it_lasts`.

**Cost.** A link that stays slower than a lease is given up a second later, and a dead one a round trip later.
