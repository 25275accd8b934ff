# fence 17: an active with slow links to the other hosts keeps the lease

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Its round trips grew to 1.3 s, and each payment took over 10 s.

**Cause.** The lease grew with the commits, and nothing asked whose the slowness was.

**Fix.** Each test has the round trip to the nearer host. The active yields if that and its commits have both taken 300 ms for 5 s, while a standby was four
times as near to the third host. Slow disks leave the round trips quick, and so move nothing. See [fence 12](fence-12.md).

**Test.** `slow_links_of_the_active_alone_move_the_lease`, `neither_a_short_cut_nor_a_busy_host_moves_the_lease`.

**Cost.** A standby of 0.5.0 reports no round trips, and is never better on this count.
