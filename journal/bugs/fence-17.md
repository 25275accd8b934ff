# fence 17: an active with slow links to the other hosts keeps the lease

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Its round trips grew to 1.3 s, and each payment took over 10 s.

**Cause.** The lease grew with the commits, and nothing asked whose the slowness was.

**Fix.** Each test has the round trip to the nearer host. The active yields if that and its commits have both taken 300 ms for 5 s, while a standby was four
times as near to the third host. Slow disks leave the round trips quick, and so move nothing. See [fence 12](fence-12.md).

That alone made things worse: the successor stayed parked for over 30 s. The store's lead had stayed on the slow host, so each commit took two round trips. A leader
passed it on only to a member near the end of its log, and gave up after 100 ms. It now asks for one near what is committed, and waits for the writes under way.

**Test.** `a_leader_with_slow_links_passes_the_lead_on_although_writes_keep_coming`,
`slow_links_of_the_active_alone_move_the_lease`, `neither_a_short_cut_nor_a_busy_host_moves_the_lease`.

The script once failed in its set-up, before any link was slow: all three hosts were healthy, and the lab
did not see the whole store within 60 s. The logs were not kept, so the cause is not known. At `45d5f60` it was right four times of four.

**Cost.** The handover itself takes a few slow round trips. A standby of 0.5.0 reports no round trips, and is never better on this count.
