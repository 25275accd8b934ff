# votes 4: an active whose link is too thin for its load keeps the lease

Rank 2. Partly fixed: the active lets go, but forwarding does not always resume within 10 s.

**Found** by an independent tester, a model.

**Showed.** At 50 payments a second and `store.failover_ms = 500`, what the active's host could send was cut in steps to 1.5 or 1 Mbit/s, with a queue of 50 ms. Under a quarter
of the load got through for 16 to 20 s. Every run ended with an expired lease, and none with a yield. A thin link at a standby cost nothing.

| Seconds under a quarter of the load | `e5e0cc5` | An earlier build since 0.5.0 |
|---|---|---|
| Cut in steps | 18, 16, 17, about 20 | 10, 7, 4 |
| Cut at once | 15 | 18 |
| In steps, at the default `failover_ms` | 14, 5 | 4, 4 |

These are few runs on a busy machine. They suggest that a fix since then has made it longer, and do not prove it.

It was reproduced at `4dbe479`, in steps down to 1 Mbit/s: 23 s under a quarter of the load, at a load average of about 200. The active's own tests showed commits of
1.1 to 2.0 s, and round trips of only 33 to 92 ms. It parked for 1.1 s and for 6.4 s, and then its lease expired.

**Cause.** `Count::Links` needs a round trip of 300 ms as well as slow commits, and a short queue drops packets without delaying them much. The thin host also
kept the store's lead until the takeover.

**Attempt.** With that bound at 30 ms, the hosts in virtual time hand over in time. But `neither_a_short_cut_nor_a_busy_host_moves_the_lease` then fails: a busy host
beside slow disks shows the same two figures, and a handover there only adds to the backlog. Nor would it have been enough in the real run. No test counts while the
active is parked, the 5 s of evidence were barely there before the long parking, and a release must commit over the same link.

The share of resent bytes looked like a better sign, and is not. Where the host's own queue drops a packet, TCP counts no retransmission: in a milder run, 471 drops showed
as under 0.5% resent.

**Fix.** While commits are slow or the active is parked, each host fetches 256 kB from the other two. On the thin link that was given up after 1 s every time, beside 2 to 12 ms between
the standbys. A busy host is as slow with small answers, and slow disks slow neither. Two such trials in a row make the active yield.

The real programs corrected the first design twice. It decided only while the gate was open, and one active stayed parked for most of 34 s, its late renewals keeping the lease alive.
So a parked active yields too. Then it named no successor, and two of six runs had a second takeover, probably because its own host took the lease back.

| In steps from 8 to 1 Mbit/s, with Reno and a burst of 64 kB | Seconds under a quarter of the load |
|---|---|
| Before | 8, 13, 28, 30 |
| Now | 3, 5, 5, 5, 7, 9, 10, 15, 22 |

The load average was about 100. In two runs, of 3 and 5 s, the lease expired first.

**Test.** `a_link_that_is_too_thin_for_the_load_moves_the_lease` and `a_parked_active_lets_go_only_if_its_own_link_is_thin`, in virtual time.

## The store's lead

**Cause.** The active's release, and the standbys' probes, must commit through the store's leader, which is on the thin host. They wait behind the batch that is on its way, of up to 1.44 MiB.
At 1 Mbit/s that takes 24 s to reach two followers, and each piece of it counted as a heartbeat.

**Fix.** A follower stops counting the pieces once a frame has taken 2 s, if the rest could commit without that leader. They then elect another, and the lease expires.
Where all links are as thin, the write must begin again, so a member does this at most once in ten minutes. Votes follow the same rules as after any lost heartbeat.

| Rejected, without being built | Why |
|---|---|
| Passing the lead on | The successor must first have the whole log, and so that batch |
| Smaller batches once commits take seconds | Slow disks need the large ones, and the link is known to be thin only as the active yields |

In the simulation the others commit after 2 s, where they did not within 8. The real programs did not show the bug this time, with or without the fix:
on the default settings, at 60 payments a second and cut in steps to 1 Mbit/s, no gap in seven runs passed 1.9 s. `store.failover_ms = 500` was not run again.

**Cost.** A cluster whose links all need over 2 s for one write has an election, and sends that write again, every ten minutes at most.

**Left.** The lease that is waited out can be 5 s. A second thin leader within ten minutes is not given up.

**Test.** `a_leader_with_a_thin_link_holds_the_others_up_for_under_three_seconds` in `lab/quorum`, whose case was seen to fail. `a_second_leader_with_a_thin_link_is_given_up_as_soon` is expected to fail.
