# The lease: short, adaptive, and not fooled by stalls

## The problem

A short lease wins the takeover benchmark and flaps in use. etcd's own lease is no help: in the
starting trials it lasted at least 1 s, was extended by each election, and was revoked while being
kept alive in 5 of 20 leader pauses. Ours is a length in the head, which every append renews.

The figures below are simulated time, the median of 50 seeds, from the production code with
`experiments/takeover/lease-variants.patch`. On the real cluster the new epoch committed 567 to
577 ms after a power loss in 6 of 6 runs, against the simulation's 543 ms for an idle holder.

## Fixed or adaptive

The longest time with the gate shut, while each commit is slowed for 12 s:

| Lease | +100 ms | +200 ms | +400 ms | +1,000 ms | Host loss to new epoch |
|---|---|---|---|---|---|
| Fixed, 500 ms | 0 | 60 ms | 11.7 s | 11.7 s | 543 ms |
| Fixed, 1,500 ms | 0 | 0 | 0 | 660 ms | 1,555 ms |
| Adaptive, 500 ms to 5 s | 0 | 60 ms | 910 ms | 2.7 s | 543 ms |

No variant flapped, because the probes prevent that and the length does not. A fixed 500 ms never
opens the gate on a slow store: each commit comes too late. A fixed 1,500 ms misses the 1 s target.
We chose the adaptive one. It pays a pause of under three commit times when a disk turns slow.

At first it grew only after a *second* slow commit. Following the slowest would turn a 3 s stall into a 5 s
lease, just when a host may be about to fail.

One trap: each head must cover what is left of the deadline, in whole milliseconds. If the deadline
were then taken from that rounded length, 2,000 writes a second would push it out faster than time
passes. The holder keeps the exact deadline, and only the head rounds up.

## Dating a head that an election held back

The starting design waits a whole lease from when a standby *saw* the last head. Under load a write
is nearly always in flight, and if the lost host also led etcd, that write commits only after the
election. The two waits then add up. So the renewal counter became the holder's own clock (`at`), and
a standby dates a late head by the ones that it saw just before.

| Election | From when it was seen | Dated by `at` |
|---|---|---|
| 150 ms | 710 ms | 497 ms |
| 300 ms | 859 ms | 528 ms |
| 500 ms | 1,060 ms | 715 ms |

An election of up to about 350 ms is now free, wherever etcd's leader sits. The price is that after a
stall only the probes stand between a late head and a takeover, and that a hypervisor pause of the
holder misleads a standby for the 1.5 s that a sighting is kept.

## A stall counted as probes

The first rule was three probes in a row, over at least 200 ms. Seed 5182 of the simulation, as it
then was, broke it: the store went from slow to fast, one long wait between two probes filled the whole
span, and a standby took over from a living holder whose large write needed two commits. A gap now
counts for at most 80 ms, so the span takes at least four probes on any store.

Probes must put a key. A transaction that only deletes a missing key would leave no revision behind,
but we expect a full store to accept it while refusing the holder (not tried), and that would pass
for a dead holder.

## A takeover on a slow store

`rolling-trouble.toml` lost the active while every quorum had a disk that took 300 ms to sync, and missed
the 10 s. We cut it down to two slow disks and one fault, on 12 cores beside other work. The logs showed
the gate shut for 1.2 s after the swap: the successor asked for 500 ms, and learnt only from its next two
commits what its predecessor had known.

| The swap's lease | Power loss: first forward / 99% of channels | Kill |
|---|---|---|
| Always 500 ms | 11.2 / 15.7 s and 9.5 / 13.5 s | 7.6 / 12.0 s |
| From the standby's last probe (`experiments/takeover/probe-timed-swap.patch`) | 9.7 / 13.0 s and 8.4 / 12.7 s | Not run: a released lease has no probes |
| **The predecessor's length** | 7.5 / 12.2 s | 4.1 / 9.9 s |

Each figure is one run, and 500,000 simulation seeds pass with the last. Inheriting is less code and also covers a release. The store counts as slow only if
the swap was slow too, or a backlog after a recovered disk would be handled as if the disk were still slow.

The lease and four probes in turn then still took about 5 s. We turned down three cuts. Earlier probes would
end the holder's pacing, which doubles its commits. Fewer probes would not outlast a large write's resend, which
takes two commits. A cap below 5 s gains a second here and stops a store with slower disks.

What we had overlooked is that probes only tell a stalled holder from a lost one, and the holder's own port tells
that too, with no disk. So one probe is now enough once that port has been silent for the lease's length, or has
answered for a new process. One run of each, in turn, on ten cores of a machine with a load average above 100:

| Build | New epoch | First forward | 99% of channels |
|---|---|---|---|
| Four probes | 7.3 s | 11.6 s | 15.3 s |
| One probe when the holder is missed | 4.0 s | 7.7 s | 12.5 s |
| The same, with cheaper curve arithmetic and the rarer syncs below | 4.4 s | 6.8 s | 10.9 s |

**99% of channels still misses 10 s there.** A payment needs about ten commits in turn, and those that piled up drain
at one write of 1.44 MiB a commit.

## Our own syncs on a slow disk

The lab's slow disk adds a delay to each sync, however many there are. The independent check limited a disk to 60
operations a second instead, where a sync takes 8 to 10, and the node made only 2.5 commits a second. By count, the mark
(two syncs every 250 ms) and the supervisor's timing of the disk (one every 100 ms) were asking for more than etcd. Each
now rests nine times as long as it took. The supervisor waits for two slow syncs first, or one hiccup would move the lead.

## One measure, from the first slow commit

Four thresholds judged the store: a commit too slow for the lease, a second one within 5 s, the lease's length for
compaction, and a rule of its own for a successor. They are now one number, the slowest recent commit, halved for each second since.
Our fear of following the first slow commit was a 5 s lease after every stall. A cap answers it: one commit raises the
number to 500 ms or fourfold at most, so a stall of any length gives a lease of 1.65 s, which is back at 500 ms within 2.3 s. The same number sets
the pace and the size of writes.

`slow-disks.toml` at a tenth of its size, on our own store, with a load average of 100 to 200 on 32 cores, three runs:
the longest gap was 1.2 to 1.3 s, the first forward came after 3.4 to 3.5 s, and 99% of channels after 6.6, 8.7 and 8.7 s, where the
target is 7. We did not run the old rule on the new store, so these figures do not separate the two changes.

At full size one run each took 7.3, 7.6 and 7.9 s, with a pause between writes of 1/8, 1/4 and 3/8 of a commit. None meets the
target, and we kept 1/4, which leaves room for the answers of more distant peers.

A trace of each commit shows what is left. With 400 ms syncs the holder settles at one commit in 508 ms, and a sampled payment
needs ten or more in turn. The first four commits took 407, 810, 602 and 686 ms: copies of a late write and the standbys'
probes start a sync just before the next write arrives, which then waits for two. That costs about 0.9 s once. A longer first
lease would win back only 0.3 s of it. The rest needs a store that does not log a copy of a write that it already has.

**Several writes in flight were not built.** A member's disk syncs one group at a time, so a second write that is sent during a sync
waits for the same moment at which it is sent today, less one round trip. With 5 ms syncs at 400 payments a second, the median commit
went from 2.7 to 8.2 ms and the median payment from 18.2 to 25.5 ms, on that same overloaded machine. So a payment waits for about 1.3
syncs, between the 1 of an idle disk and the 1.5 of a busy one. Pipelining could hide only the part of a commit that is not the sync.
It would pay between distant hosts, which we have not measured.

**A parked holder keeps its peers** for 12 s in place of 3 while another host answers and knows of no later epoch. It is not longer
because the floating address is given up meanwhile, and TCP's next retransmission after 12.6 s comes at 25.4 s.
