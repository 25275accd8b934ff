# With the manual's BGP recipe, a host that was cut off cannot take the address for a minute

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Three entries were lost in turn, each once the last was back and healthy. The slowest payments of two LND peers took 1.9, 21.9 and 57.5 s.

**Cause.** After BFD has ended a session, BIRD waits 60 s before it tries again. That host's relay answers meanwhile, so it is chosen.

**Fix.** The recipe waits a second or two, and the page says to do the same at the router. Three such losses then cost 1.5 s each.

**Test.** The test of the recipe now mends the lost zone and moves the address back. It failed first.
