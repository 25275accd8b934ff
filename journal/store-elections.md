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

## A member that has just returned

In series of host losses 13 s apart, 12 of 42 waited for etcd's own timeout. We had guessed at a stale
report, a learner, or a lead in transit. Merging the six logs by time showed none of those: in each slow
case the host that was lost before had been back for 5 s, and its member still served no client.

etcd's leader was the cause. Its stream to the lost member fills and blocks, the appends move to the
second stream, and that blocks too, until a write timeout of 5 s or TCP's next retransmission. So the
returned member hears no heartbeat, names no leader and shows no Raft state, and our election needed all
three from both followers. It can vote, though.

| Option | Outcome |
|---|---|
| Set `TCP_USER_TIMEOUT` on etcd's listener through `pidfd_getfd` | Not built: it needs ptrace rights, which the service's hardening takes away |
| Have the returned host provoke a reset on each old connection | Not built: it needs the ports and raw sockets |
| **Let the supervisor take the leader's name from another's report, and the one member with a state stand** | 12 of 12 new epochs in 0.56 to 0.62 s, five of them with the third member still catching up. Before: 0.55 to 1.63 s |

The returned member is still late by up to 5 s. Only the election no longer waits for it.

## Starved hosts

On two overloaded cores, supervisors deposed a leader that was only slow, every 1 to 4 s for 45 s. The
probe used to be dropped at 100 ms, which also cost the next one a TLS handshake. It now runs on after the
leader has been reported silent, and late answers lengthen the patience. As with the lease, one late answer
counts for nothing, so a single freeze does not slow the next real failover.

Two late answers do slow it, for the next 200 probes. That may be why one host loss in 42, on a noisy machine, took
1.6 s to its new epoch. We have no logs of that run, so it is a guess.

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

## The database's own syncs

A trial of the independent check had one member down and 400 ms syncs on the other two, and no new payment settled for
12.9 s. etcd syncs its database twice under a lock, and we had it do so every second, so writes were held up for almost
half of the time. We staged that at a tenth of the size, twice for each interval:

| Interval | First forward | 99% of channels |
|---|---|---|
| 1 s | 12.7, 9.9 s | 21.2, 16.2 s |
| **5 s** | 7.1, 7.0 s | 9.7, 9.6 s |
| 30 s | 9.7, 10.6 s | 13.8, 13.2 s |

We had expected 30 s to do best. Compactions force a sync too, so much depends on where they fall in the first seconds,
while the lease is still short and the holder is parked. Two runs each cannot rank 5 s above 30 s. The margin is thin,
and the next step is to hold compactions back from the first slow commit. On quick disks compactions and snapshots sync
sooner than 5 s anyway: `capacity.toml` had a p99 of 164 ms in all four runs, two with each interval.

etcd also compares its quota only with the size at its last sync. With 5 s, a test's store of 16 MB reached 54 MB, and the runbook's
larger quota no longer freed it. So a quota under 1 GB keeps 1 s.

## Where the leader sits

With elections called in 0.1 s, losing the leader with the active's host no longer lengthens a takeover:
the standby is still waiting out the lease. So the lead follows the active, which saves each write a
round trip between hosts. It moves 3 s after a takeover, so as not to drop a write during it.

## A member that did not catch up

In the independent check of `e55c82a`, etcd's leader was cut off for 8 s, and its successor was killed meanwhile.
After the heal the first member's streams were up, and it applied nothing for 37 s.

We guessed at a snapshot that was never reported done, and meant to cure it by moving the lead. Both were wrong.
The logs showed a leader that had run for minutes, so it needed no snapshot, and a follower that answered its
heartbeats. Reading Raft 3.4 gave the cause. A deposed leader's log ends in entries that never committed. Its first
successor starts from before them, but a second starts after them and steps back one entry for each refusal. Each
try carries 1 MB, and each heartbeat sends the try again. When that is more than the link carries, every step queues
longer than the last. Moving the lead would only have restarted the search. etcd 3.5 steps back a term at a time.

Loopback hides this, so we limited it with `tbf`. Each cell is one run of the test in `catch_up.rs`: what the old
leader was sent, and the time from its start until it answered a read.

| Uncommitted entries, link | etcd alone | With a hint |
|---|---|---|
| 300, no limit | 323 to 382 MB; 1.2 to 3.0 s | 7 to 34 MB; 1.0 s, and 3.7 s on a busier machine |
| 40, 400 Mbit/s | 96 MB; 2.1 s | 20 MB; 2.7 s on the busier machine |
| 40, 200 Mbit/s | 273 MB; 11.3 s | 20 MB; 4.0 s on the busier machine |
| 300, 200 Mbit/s | Not run | 8 MB; 2.4 s on the busier machine |

The supervisors know how far each member had committed. So the leader's sends it one refusal in the follower's name,
with that index, and the search ends at its first try. A refusal only makes a leader send more, so a wrong one costs
time. We did not build three others: a forged acknowledgement, which could claim entries that were never synced;
slower heartbeats, which only move the limit to a slower link; and replacing the member, which needs the two others.

Nothing had reported the member either. One that lags its leader by 2 s now counts as unhealthy, so the lead does not
move to it, and `picket store status` fails.

### The hint stopped the store

`overlapping-disks.toml` failed at full size on `f8f82f1`: 14.8 s to the first forward after a start on the holder's word. At a tenth
of its size it had passed. etcd's log showed the leader inside the removal of the absent member, which waits for that member's
stream to close and holds every other message meanwhile. Our hint had made it send a megabyte to a silent host, so the stream was
blocked. Quarantine had moved the removal to after the hint.

| The hint goes to | The removal blocked for | First forward |
|---|---|---|
| Any follower | 1.1 to 2.2 s in seven runs; 5.0, 9.4, 9.7 and 9.7 s | 7.1 to 7.5 s; 11.2 to 16.4 s |
| One whose host's last report stands | 4.3 s in one run of six | 5.2 to 6.1 s; 9.6 s |
| **One whose host answers now** | 3 ms at most in eight runs; 5.0 s in one | 5.3 to 6.1 s; **10.3 s** |

The runs had 8 or 10 cores each. We do not know what filled the stream in the one that is left.

## Thirteen seconds with two voters

The same check lost a second host 13 s after a removed member woke, and the node stalled for 23 s. The replacement
itself had taken under a second. The rest was waiting for etcd:

| Wait | Cause | Now |
|---|---|---|
| 5 s | A removed etcd waits for a stream to time out before it exits | Its supervisor sees it gone from the others' list, proves that by a write, and kills it |
| 1 s | The pause before any restart | Skipped after a removal |
| 7 s | etcd serves clients only after announcing itself through Raft. Applying a snapshot reopens its connections, which lost that proposal, and the retry comes after 7 s | The learner's supervisor reads its progress from the leader, and promotes it unannounced |

The removal of an absent member waited for the same announcement, and now goes through either member that serves.

## A quorum that returns cold

When the quorum came back only with a restarted member, the independent check measured 0.9 to 6.5 s from its start to
the first commit. We staged it with etcd logging at `info`: one member lags by 8 s, the leader loses power, and the third
is wiped. Of 2.7 s on loopback, 0.4 went to loading, 1.85 to etcd's election timeout, and 0.35 to a snapshot of 88 MB. A
restarted leader keeps no entries from before its last snapshot, so a partner that lags by a second or two needs one.
On separate machines, 161 MB took 0.8 s.

| Option | Outcome |
|---|---|
| **The supervisor of the most advanced log has its member stand** | From its start to an open gate: 0.59, 0.57 and 0.70 s. Before, in turn: 2.41, 1.71 and 1.85 s |
| etcd's own skip of the first timeout | It needs both other members connected |
| A larger `--snapshot-count` | Not built. It only makes the snapshot less likely, and every start replays ten times as much |
| Start from an older snapshot, by hiding the newer files | Not built. It would spare lags of up to 10 s, but a mistake would stop the only disk that has every write |
| A checkpoint at 4 times the image, not 12 | Not built. It would add about a sixth to the bytes written, and the file keeps the size of its largest backlog |

Raft 3.4 lets a member that is told to stand skip its check for unapplied changes of membership, and a starting member
passes through past ones. Our first guard let it stand only if its log had no change after its last snapshot. That shut out
the case that needed it most, a voter that loses power during a replacement. Now its list of members must show each
such change. The list lagged the first answer by 10 ms, which cost one trial 0.5 s until we looked again.

A member that serves no client shows no Raft state, so nothing tells whether it is following a leader that is as silent.
It stands only if it has cast no vote since it started, or in its latest term. Without that rule two starting members on
slow disks could depose each other for ever. The same rule covers a returned member that refuses its vote to a shorter
log, which is our reading of the one host loss in 21 that took 1.4 s.

One of its tests failed twice, both times on etcd 3.4.16. We guessed at a vote split with the failover's second try, and moved
the two into different terms. That was possible, but not the cause: the logs showed a clean win. That release drops a read that
reaches a leader before its first commit, and then holds all reads until a timeout.

**Open.** In the check of `f8f82f1`, a surviving voter stood 10 ms before its stream to the returning member was
replaced, and nothing committed for 1.75 s. Its request probably went into the old connection. A member answers probes
as soon as it listens, which can be before it has dialled. The failover's second try covers that, and this election has
none. The same check had the slow disks above again, and 5 s did not cure them: no new payment settled for 13 s.
