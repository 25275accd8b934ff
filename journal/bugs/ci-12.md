# ci 12: two tests draw the same addresses

In the tests. Fixed.

**Found** by CI, where `a_payment_is_not_given_up_over_a_balance_that_has_since_grown` failed after 0.28 s. It takes 1.2 s when it passes.

**Showed.** With 24 of the API's tests at once, 5 of 7,299 runs failed with "cannot listen on 127.63.170.1:10009: Address already in use", and one was of that test.
CI's own message was not at hand, so that it was the same is inferred.

**Cause.** Each cluster on loopback drew one of 65,024 networks at random, and all use the same ports. A run starts some 250 such clusters, each beside up to 31 others, so about one run in ten had a collision.
The tests of the node, the store and the mesh drew theirs in the same way, and so did `picket local`.

**Wrong guess.** A race between the search and the kept view of the balances. The test alone passed all of 423 runs on two crowded cores.

**Fix.** All of them call `loopback::claim`, which holds a name for the network in the kernel until the process ends, and draws again if that is taken.

**Test.** `no_network_is_given_twice`.

**Cost.** One open socket in `picket local`.
