# listed-5: `zones-proxy` misses its 2.5 s in some runs

Rank 2. Open. It is [core-15](core-15.md).

**Found** by the benchmarks of 0.7.0, which a model ran.

**Showed.** A pause of 0.5 s cost 42 s at p99, in one run of three.

**Trace.** One run at half the size on a busy machine, with two crashes and two pauses. They ended 22, 12, 9 and 12 of 1,625 connections. Of those 55, 51 were not at rest in the log, and 4 were given up in a trial and dialled.

**Likely cause.** Each message takes its session out of rest for at least one commit. By an estimate, that run had 1,800 such messages a second, of which 200 were pings, so 10 ms each explains the count.
Four slow samples of 300 miss the bound, and a wallet that is reset takes up to a minute.

**Not changed.** Hurrying the record of a rest, since under load each commit is hurried already. That is reasoning, and was not measured. Keeping these sessions needs the protocol that core-15 describes.

**Not explained.** One run ended 5% of its connections. [Flapping paths](paths-flap-in-a-burst.md) could do that.

**Test.** That of core-15.
