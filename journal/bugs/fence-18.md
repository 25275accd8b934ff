# fence 18: short stalls of the store hide a cut

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The store paused for 0.5 s in every 2.5 s. An active that then lost its peers never handed over.

**Cause.** A test that overlapped a parking set the count of failures back to zero. Each parking also restarted the wait for a stalled chain.

**Fix.** Such a test is left out and changes nothing: see [fence 12](fence-12.md). Parking only pauses the wait for the chain.

**Test.** `stalls_of_the_store_do_not_hide_a_cut`, `parking_pauses_the_wait_for_the_chain_and_does_not_restart_it`.

**Cost.** None.
