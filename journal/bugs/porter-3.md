# porter-3: quiet callers are cut when a host behind a proxy loses its uplink

Rank 3. Fixed.

**Found** by an independent tester, a model. A standby behind haproxy lost only its way to the internet. It was
withdrawn, which cut 2 of 6 channel peers in each of 3 runs. Callers that ping each second were kept.

**Cause.** Nothing was sent to quiet callers, so no receipt came before the uplink counted as out.

**Fix.** The largest peers' connections now send [keepalives](lost-address-goes-unnoticed.md), and at a [fixed entry](courier-1.md) the answer to one is a receipt.
The tunnel tells that from what a peer sends unasked into a one-way cut: it has no data, and does not start a byte early.

**Test.** `a_quiet_caller_that_answers_keepalives_excuses_a_fixed_entry_that_reaches_no_peer`, and
`the_answer_to_a_keepalive_is_a_receipt_and_nothing_that_the_peer_sends_unasked`.

**Cost.** One more entry in a table for each bare ACK in the tunnel, which was not timed alone.

**Rejected.** Pings: a peer may hang up on one a second, and each takes its session out of rest.
