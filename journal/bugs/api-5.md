# api 5: a dead standby keeps the acceptor's seat

Rank 2. Partly fixed.

**Found.** By an independent tester, a model.

**Showed.** After a standby lost power, no other tool could connect and new channels were refused.

**Cause.** The server pinged only after 600 s.

**Fix.** The kernel probes API connections, and drops one that has not answered for 15 s.

**Test.** The script is right. There is no test.

**Cost.** A caller that is cut off for 15 s loses its connection.

**Left.** A frozen process whose kernel still answers keeps the seat for ten minutes.
