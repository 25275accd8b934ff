# A pact stalled the image for a new arbiter for 20 s

Rank 3. Fixed.

**Found** by seed 8075417 of `store-changing`.

**Cause.** The leader made a short pact while it sent the image, and so ignored the requests for further parts. When a pact ends, the leader starts afresh with the voters that it had ignored. An arbiter
that did not vote yet waited until the leader gave the image up.

**Fix.** An ignored request for a part makes the leader start afresh with that member. To forget acknowledgements is always safe.

**Test.** `the_seeds_that_once_failed_pass`.
