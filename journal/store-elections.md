# etcd's elections, and slow disks

All figures are from single runs on a loaded 32-core machine (load average 40 to 180), so they show
sizes and not small differences.

## The problem

A takeover after a host loss needs a new etcd leader within about 350 ms, so we began with a 25 ms
heartbeat and a 150 ms election timeout. `store-stalls.toml` then slowed two members' syncs by 300 ms,
and nothing settled for 6.2 s. Our reading of etcd's Raft loop: a vote is synced before it is sent. The
one quick member stands, gives up after 150 to 300 ms, just before the vote arrives, and stands again.
Any fixed timeout has this failure for some disk, and a long one costs every takeover.

## Options

| Design | Leader frozen | Leader killed | Leader's disk slow | Two disks slow |
|---|---|---|---|---|
| etcd's timeout at 150 ms (commit 9d7ec9c) | 0.31 s | 0.34 s | 0.42 s | 6.2 s |
| etcd's timeout at 1 s, supervisors call elections (first form) | 0.25 s | 0.24 s | 1.8 s | 3.1 s |
| The same as shipped, at full size | 1.0 s | 0.20 s | 1.4 s | 2.6 s |

Each cell is the longest time with no payment settled. The first two rows are at a tenth of the
workload's size. The last row's frozen leader was 0.13 s in an earlier run. We did not build two others: a fixed 400 ms timeout, which passes this workload and
fails at the next slower disk, and restarting a member with a longer timeout once elections loop, which
acts only after the outage has begun.

A supervisor can tell what etcd cannot: a probe of the leader's peer port touches no disk, so only a
dead, frozen or cut-off leader fails it. When both followers' supervisors see that for 100 ms, one sends
a follower Raft's `MsgTimeoutNow`. This uses etcd's member-to-member port, which is not a public API.
We accept that because Raft is safe whoever stands, and if the message is ever refused, etcd's own
timeout takes over. Our first thought for the probe was etcd's status call, but it takes a lock that the
database holds while it syncs.

What the short timeout did for free was to depose a leader with a slow disk. The supervisors now time a
sync ten times a second and move the lead. That is slower than before, and is the price.

## Two slow disks

Ending the election loop did not pass the workload: 99% of channels still took 12 to 16 s, against 10.
Logging each commit showed why, one cause at a time.

| Change | Commit time | 99% of channels |
|---|---|---|
| Lead moved to the one quick disk; a tenth of the size | 600 ms | 14.6 s |
| No copies before a slow commit is due, and a short pause between writes; a tenth of the size | not logged | 8.6 s |
| The same at full size, with the burst | 610 ms a cycle, 1 MiB | 14.4 s |
| No probes before a long lease needs them; writes of 1.44 MiB; no checkpoint; the lead stays put | 350 to 600 ms | 8.9 s |

- Any stray entry doubles a commit. It starts a sync, and the real write waits for that one and then
  its own. The holder's copies every 40 ms did this, and then the standbys' probes did.
- With one write in flight, a peer's answer arrived just after the next write left, and waited for two.
  The holder now pauses a quarter of a commit, unless the write is full.
- The burst is 14 MB, on top of 1.5 MB/s. At 1 MiB every 610 ms it never drained.
- We guessed that the quick member should lead. The election cost 1.8 s of slow syncs and gained
  nothing, because every quorum still had a slow disk. It is enough to send writes through that member.
- The first form of the pacing caused a false takeover in `overlapping-disks.toml`, as we read the logs:
  two stalls made the store look slow, and the holder then held its resends back past the end of a
  short lease. Pacing now ends within the lease.

The margin is small, and it is bounded by the rule of one fenced write at a time: about 4 MB/s at 300 ms
a sync.

## Where the leader sits

With elections called in 0.1 s, losing the leader with the active's host no longer lengthens a takeover:
the standby is still waiting out the lease. So the lead follows the active, which saves each write a
round trip between hosts. It moves 3 s after a takeover, so as not to drop a write during it.
