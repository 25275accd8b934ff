# upstream 4: a payment with a large record fails although a route fits

Rank 2. Fixed.

**Found** by a tester, a model, from a report about Core Lightning.

**Showed.** A keysend with a message of 1,000 bytes was paid over two hops. Once a cheaper way of six was known, it failed with no attempt.

**Cause.** The search allowed 20 hops whatever the payload, and the payment gave up when the onion could not be built.

**Fix.** The search counts the onion's bytes exactly, for records, metadata and each blinded path. A bound alone was not enough: the search keeps one way from each node, and
the cheapest may be the one that is too long. So if it fails after the onion has cut a way off, it runs again and also keeps each dearer way that is shorter.

**Test.** `the_bytes_that_a_route_takes_are_those_at_which_its_onion_is_full` compares the count with LDK's builder.
`a_large_record_takes_the_cheapest_route_that_fits_its_onion` and `a_payment_with_a_long_message_takes_a_route_that_leaves_room_for_it` cover the search and the call.

**Cost.** A search that finds nothing may run a third time. A route may have more than 20 hops if they fit.
