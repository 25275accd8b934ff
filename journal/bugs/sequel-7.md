# A splice that waited still paid a disallowed address

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** The address was disallowed while the peer kept the order waiting. It got 10,000,000 sat.

**Cause.** The address was checked only with the plan.

**Fix.** It is checked during the negotiation, and again at our signature, also in a peer's replacement. There a refusal waits for five seconds, since a successor's policy at first allows nothing.

**Test.** `at_whichever_message_an_address_is_disallowed_no_later_signature_pays_it`, `a_signature_waits_for_a_successors_policy_to_learn_the_wallet`.

**Cost.** LDK and Core Lightning close the channel over an abort after the commitments. That takes a change of the policy within that round trip.
