# votes 3: the lease moves when a few large peers go away for all hosts alike

Rank 3, or 2 without a floating address. Fixed. No release had it.

**Found** by an independent tester, a model.

**Showed.** The 3 largest of 16 peers stopped answering everybody, and the active yielded after 4.4 to 4.8 s. That happened 3 times of 3 with the hosts half a
round of the peers apart, and once in 12 with no such timing.

**Cause.** A test whose one peer answered repeated the last share, with a new date. So a standby that had not come to the missing peers said 1.0 for up to 6.5 s after the active
had measured 0.18.

**Fix.** A standby tries all the peers whenever the share that it would repeat is over twice another host's (`Record::presumed_share`). It hears of the active's in less time than
a yield needs. Against a host that reaches no peer, one answer is still enough, so a cut uplink is handed over as fast as before.

**Test.** `large_peers_that_leave_all_hosts_move_nothing_whichever_host_tries_them_first`, which failed first.

**Cost.** While one host reaches some peers but under half as much, a standby tries all 16 twice a second. If one of them is away, that test takes its whole second, and a handover
can come that much later.

**Left.** A standby that answers the active but gets no answer from it still repeats its share.
