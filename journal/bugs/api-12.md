# api 12: readers of `/status.json` stall the store

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 250 connections to each health port parked the active five or six times in 15 s.

**Cause.** Each request asked every instance and store member anew.

**Fix.** Callers share one survey at a time, at least 25 ms apart. The same goes for `/metrics` and `picket status`, each by
itself.

**Test.** `readers_of_the_health_port_share_their_questions_to_the_store` failed with the fix taken out. The script is right.

**Cost.** The page may be 0.1 s old. With a silent host, a caller may wait for two surveys.
