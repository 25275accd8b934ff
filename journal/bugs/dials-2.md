# dials 2: a channel can be accepted behind the back of a connected acceptor

Rank 2. Fixed.

**Found** by a model that read the code for [dials 1](dials-1.md). It was shown in tests, and not on a running cluster.

**Showed.** In two ways. A shard that had not been asked for offers for 3 s accepted them by the settings alone. And a tool that was slow to answer a ping
lost its seat to a rival that had already hung up.

**Cause.** Shards took the API's polls for the sign that a tool was there, and the API waits for all shards before it asks again. So one stuck worker
opened the others. The holder never checked that its rival still waited.

**Fix.** Offers wait for a verdict until the API says that the tool has left, and 3 s longer. A holder gives way only to a rival that is waiting.

**Test.** `no_offer_passes_the_acceptor_however_long_it_has_not_been_asked_for` and `a_rival_that_has_left_unseats_nobody`. Both failed without the fix.

**Cost.** None.
