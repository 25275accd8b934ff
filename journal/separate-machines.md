# Separate machines, distance and long runs

## The problem

Most figures come from one machine, where hosts are no distance apart and share their cores with the
peers. We wanted twenty takeovers of each kind on separate machines beside the baseline, the rate with
the peers elsewhere, and ten million attempts.

Machines were scarce: we had four of 4 cores for 17 minutes, and later five of 8 cores for the rate.
**The long run was not taken there, and the baseline has fewer than twenty takeovers.** The sections
after the rate ran on one machine.

## Takeovers on four machines

Three virtual machines were the hosts, and a fourth ran the lab with `--attach`, the peers and the chain.
Their traffic went through tunnels on their own cores, with a round trip of at least 2 ms. The load was
`host-loss.toml`'s, 4,000 channels and 400 payments a second, and the build was `7d505f6`.

Whichever host was active struck itself. For a host loss it dropped its packets both ways, had its
processes killed, and came back 7 s later. Losses came every 13 s, and crashes and handovers every 6 s,
all in one run. The lab inferred each fault from its takeover, so a clock starts at the old holder's last
renewal or packet, and **a handover's leaves out the start of the command**. The parts come from the
lab's transcript, whose writing added to its work. Seconds as median / worst of 21:

| Until | Host loss | Crash | Handover |
|---|---|---|---|
| The new epoch: detection, etcd's election and the swap | 0.57 / 0.58 | 0.09 / 0.11 | 0.03 / 0.04 |
| The first dial and handshake, by the peer's `channel_reestablish` | 0.61 / 0.63 | 0.11 / 0.14 | 0.07 / 0.10 |
| The node's first `channel_reestablish` | 0.62 / 0.65 | 0.13 / 0.15 | 0.09 / 0.11 |
| Its first signature | 0.63 / 0.67 | 0.13 / 0.16 | 0.09 / 0.15 |
| Its first HTLC sent on | 0.65 / 0.75 | 0.16 / 0.22 | 0.11 / 0.17 |
| **First forward** | **0.86 / 1.00** | **0.29 / 0.35** | **0.30 / 0.39** |
| The handshake of the 3,000th channel | 1.23 / 2.09 | 0.72 / 0.94 | 0.72 / 1.20 |
| **99% of channels** | **1.61 / 2.23** | **1.11 / 1.30** | **1.05 / 1.58** |
| The same with no allowance | 8.06 / 8.23 | 3.39 / 3.48 | 3.44 / 3.52 |
| Targets | 1.0; 1.5 | 0.3; 0.8 | 0.2; 0.7 |

The run passed every safety check, with no payment failed and no takeover but those 63. The medians of
the first forward meet the targets for a host loss and a crash. Their worst (1.001 s and 0.35 s), the
handover, and every 99% figure miss. At `220f719` a host loss took 1.05 / 1.24 s and 1.48 / 2.14 s, and a
handover 0.45 / 0.58 s and 0.92 / 1.23 s, with a lab that overstated the first forward but had 8 cores.

- **No host loss was slow.** The lost host held etcd's lead all 21 times, and every epoch came in
  0.56 to 0.58 s, as the lease and its margin ran out, so the election was hidden in it.
- **The node sends an HTLC on about 80 ms after its epoch,** and a whole new payment takes another 130 to
  210 ms. That stretch overlaps the other peers' handshakes, which begin at 70 ms.
- **The handshakes are most of the 99% figure:** 0.63 to 0.70 s from the epoch, though the dials are
  spread over 0.25 s. We did not find out whether the node's four cores or the peers' four bound them.
  A longer head start for the busiest peers should shorten the first forward, at this figure's expense.

Undisturbed payments took 11 ms through the node at p50 and 99 ms at p99. They are few in such a run.

### Refusing peers

The network allowed no floating address, so these peers had a silence timeout of 3 s. The rest was
`refusing-peers.toml`. A host was lost every 10 s, and came back after 4 s. The run passed, with no payment
failed and no other takeover. Median / worst of 20:

| New epoch | First forward | 99% of channels | The same with no allowance |
|---|---|---|---|
| 0.57 / 0.59 s | 3.01 / 3.24 s | 0 / 1.11 s | 6.36 / 7.05 s |

The peers' timeout decides the outage, and the allowance covers nearly all of it. These figures say nothing
about the target, which assumes a floating address.

### The baseline

The baseline's lab can attach, but as tagged it cannot measure there. It samples no channels after a
fault that it did not cause, it leaves out payments offered during the outage, and its peers hold back
part of a large read. `experiments/separate-machines/baseline-lab.patch` mends those three, and leaves the
node alone. One run on the same machines, with the same faults, passed with no payment failed:

| Fault | Count | New epoch | First forward | 99% of channels |
|---|---|---|---|---|
| Host loss | 10 | 0.57 / 0.57 s | 1.45 / 1.70 s | 2.28 / 2.84 s |
| Crash | 9 | 0.05 / 0.09 s | 0.74 / 0.87 s | 1.57 / 2.04 s |

Its epoch comes as early, and after a crash 30 ms earlier, so all of the gain lies after the epoch. **Part
of that gain is the lab's:** today's peers cost less, and serve payments ahead of handshakes. The old lab
also calls a crash a host loss, and so gives its peers the allowance for silence. The two builds ran once
each, not in turn.

## The rate on five machines

Three virtual machines of 8 cores were the hosts, with the node kept to some of their cores and etcd free.
One or two more ran the peers. Two labs each took half of the peers and half of the rate, and both had to
pass; their hottest channel then carries less than one lab's. Round trips were 2 to 5 ms, through tunnels
that took up to half a core of each machine. The build was `f601b73`.

Each row is a new cluster and the trial of `picket-lab bench rate`, with 98% of the nominal rate to complete.
The rates were chosen by hand, and the active was whichever host won. The waits are the worse lab's, and
the cores are those in use in the busiest 15 s. No run failed a payment or had a takeover.

| Node's cores | Offered | Labs | Active | p50 / p99 ms | Completed | Cores used: node | Busier lab's machine | Held |
|---|---|---|---|---|---|---|---|---|
| 1 | 450 | 1 | 2 | 21 / 163 | 447 | 0.61 | 2.4 | yes |
| 1 | 560 | 1 | 3 | 29 / 173 | 560 | 0.74 | 2.5 | yes |
| 1 | 620 | 1 | 3 | 28 / 173 | 620 | 0.75 | 2.9 | yes |
| 1 | 680 | 1 | 1 | 53 / 448 | 643 | 0.85 | 3.3 | **no** |
| 2 | 900 | 1 | 2 | 25 / 167 | 902 | 1.22 | 3.3 | yes |
| 2 | 1,000 | 1 | 3 | 25 / 168 | 996 | 1.21 | 3.5 | yes |
| 2 | 1,100 | 1 | 1 | 160 / 729 | 1,051 | 1.62 | 4.1 | **no** |
| 2 | 1,100 | 1 | 2 | 72 / 264 | 1,091 | 1.62 | 3.7 | **no** |
| 2 | 1,200 | 1 | 1 | 144 / 601 | 1,143 | 1.65 | 4.3 | **no** |
| 2 | 1,320 | 1 | 3 | 36 / 180 | 1,311 | 1.56 | 3.4 | yes |
| 4 | 1,500 | 1 | 1 | 47 / 213 | 1,483 | 2.39 | 4.9 | yes |
| 4 | 1,700 | 2 | 2 | 30 / 173 | 1,695 | 2.32 | 3.8 | yes |
| 4 | 2,000 | 2 | 2 | 36 / 177 | 1,988 | 2.24 | 4.1 | yes |
| 4 | 2,200 | 2 | 3 | 31 / 172 | 2,185 | 2.33 | 4.3 | yes |
| 4 | 2,400 | 2 | 3 | 35 / 177 | 2,377 | 2.42 | 4.7 | yes |
| 4 | 2,700 | 2 | 2 | 161 / 999 | 2,399 | 2.81 | 4.6 | **no** |
| 4 | 3,000 | 2 | 3 | 155 / 892 | 2,750 | 3.63 | 4.5 | **no** |
| 8 | 2,000 | 2 | 3 | 17 / 160 | 1,977 | 2.74 | 4.3 | yes |
| 8 | 2,200 | 2 | 2 | 50 / 201 | 2,167 | 3.15 | 4.5 | yes |
| 8 | 2,400 | 2 | 3 | 145 / 921 | 2,250 | 3.70 | 4.3 | **no** |
| 8 | 2,400 | 2 | 2 | 30 / 172 | 2,364 | 2.92 | 4.7 | yes |
| 8 | 2,700 | 2 | 3 | 46 / 400 | 2,617 | 3.08 | 5.0 | **no** |
| 8 | 3,000 | 2 | 3 | 180 / 1,038 | 2,736 | 3.60 | 5.0 | **no** |
| 8 | 3,000 | 2 | 2 | 120 / 877 | 2,826 | 4.23 | 5.2 | **no** |
| 8 | 3,300 | 2 | 1 | 281 / 1,699 | 2,868 | 3.74 | 4.9 | **no** |
| 8 | 3,300 | 2 | 3 | 407 / 1,942 | 2,736 | 3.76 | 4.7 | **no** |
| 8 | 3,600 | 2 | 1 | 816 / 3,308 | 2,734 | 4.31 | 4.7 | **no** |
| 8 | 3,600 | 2 | 3 | 327 / 2,098 | 2,859 | 3.81 | 5.1 | **no** |

- **The hosts differ.** Host 1 was the slowest and host 3 the fastest, which is why two cores held 1,320 and
  not 1,100. The figure for 2 cores is therefore 1,000, the highest below any failure. For 8 it is 2,200.
- **Up to 4 cores the node is the limit.** Trials failed once it used 80 to 90% of its cores, but for one at
  70%. The peers' machines were never over two thirds busy.
- **At 8 cores the log is the limit.** Completions level off at 2,700 to 2,900 a second, with no thread of the
  node or the peers over 60% busy. At 3,300 offered, the active spent 87 to 95% of the time in commits. They
  took 18 to 19 ms and carried 210 to 230 KB each, against a full batch of 256 KiB. With one write in flight,
  that is 11 MB a second. We did not find out whether larger batches would help, or whether the tunnels or
  etcd would then bound it.

We had expected the rate to keep growing with the peers out of the way. It was about 40% higher than on one
machine at 1 and 4 cores, on other processors, and lower at 8.

## A stand-in for distance

Three hosts and the lab each had a network namespace, and the lab used `--attach`. The kernel had no
`netem`, so packets between hosts went through TUN devices and a relay that held each for half the
round trip. The peers' and the chain's packets took no extra time. All four shared ten cores and one
disk, beside other work. The build was `31947f0`, and the load was `peak.toml`'s: 4,000 channels and
400 payments a second. Ten cores are too few for its target, so compare the figures with each other.

### etcd's leader on or off the active's host

The supervisors move etcd's lead to the active's host. To hold it elsewhere we stopped them with
`SIGSTOP`, on both sides of the comparison, and moved it with `etcdctl`. Runs of 14 s alternated.
Milliseconds through the node, p50 / p99:

| Round trip | On | Off |
|---|---|---|
| None | 8.2 / 26, 8.9 / 33, 7.8 / 25 | 8.0 / 28, 8.0 / 28, 7.0 / 25 |
| 2 ms | 11.6 / 41, 11.9 / 36, 11.7 / 36 | 14.7 / 38, 16.3 / 44, 16.3 / 45 |
| 20 ms, one run | 45 / 126 | 89 / 699 |

With no distance, "off" was no slower, so runs on one machine cannot show what the placement buys. With
distance it saves about two round trips a forward. The lead stays with the active. We did not measure
takeovers with it held elsewhere.

### 20 ms between hosts

| Run | Through the node, p50 / p99 | Takeovers | Times parked |
|---|---|---|---|
| 40 s | 47 / **556** ms | 0 | 5 |
| 35 s, twice | 44 / 139 and 44 / 156 ms | 0 | 0 |
| 35 s, twice, with the data in memory | 42 / 123 and 42 / 126 ms | 0 | 0 |

No run had a false takeover or failed a payment. In the first, etcd's reads twice stalled, for up to
0.64 s, and the active parked for 0.1 to 0.4 s at a time. We suspected the shared disk, but the stalls
did not return on it, so the cause is unknown. The relay is another candidate.

For a host loss, the active's host dropped all its packets, had its processes killed, and came back
after 8 s. It held etcd's lead each time. Seven losses in one run, as median / worst:

| New epoch | First forward | 99% of channels | Payments failed | Other takeovers |
|---|---|---|---|---|
| 0.63 / 0.89 s | 1.18 / 1.45 s | 1.66 / 2.10 s | 0 | 0 |

The epoch comes hardly later than with no distance. The half second after it is probably the commits,
one after another, that a reestablish and a whole payment need, at 20 ms or more each.

## A mix for ten million attempts

`capacity.toml` takes most of 32 cores, so `picket-lab bench soak` uses a cheaper mix: 95% dust, no
holds, and most payments on a few hub channels that change every 15 s. Batches then grow by themselves
when cores are short. One run of 32 s each, at 2,200 a second on ten cores:

| Hot channels; their share | Node's CPU an attempt | Lab's cores | Through the node, p50 / p99 |
|---|---|---|---|
| 200; 98% | 0.97 ms | 4.0 | 64 / 228 ms |
| 50; 90% | 0.94 ms | 3.8 | 34 / 152 ms |
| 20; 98% | 0.57 ms | 2.9 | 58 / 115 ms |

We chose 60 channels and 95% for twice that rate, which leaves each channel free slots through a crash.
A rehearsal of 396,000 attempts on 20 cores passed, and kept about 11 of them busy:

| | Early | Late |
|---|---|---|
| Completed a second | 4,158 | 4,243 |
| The node's peak memory; etcd's peak size | 152 MB; 137 MB | the same |
| Crash: first forward; 99% of channels | 0.39 s; 1.02 s | 0.34 s; 0.84 s |

A second, of 308,000 at `7d505f6`, passed with crashes of 0.27 and 0.29 s. Its rate dipped to 3,300 for some
seconds between them and caught up, for a reason that we did not trace, and it peaked at 184 MB and 150 MB.

Dust leaves no penalty data, and 45% of attempts fail and leave no ledger entry. The 18 bytes of history
an attempt are therefore not the figure for an unbatched forward. The active's CPU time is not
comparable with `capacity.toml`'s either.

**The lab's memory bounds a long run.** It keeps every payment, and LDK's monitors keep every revoked
commitment. It grew by about 2.2 KB an attempt in the rehearsal, so ten million need some 25 GB. At
`f26fb79`, with peers that lagged by seconds, it grew by about 7.5 KB, and by 4 KB when their monitors
dropped all updates. We left the peers stock.

## The rate on the embedded store

Three hosts and four machines for the peers, each of 8 virtual cores, joined by tunnels with a round trip of 2 ms or more. Each of
four labs took a quarter of `capacity.toml`'s peers and rate, for 10 s of ramp and 30 s of load. The active was whichever host won,
and the waits are the worst lab's. One run each.

| Build | Offered | Active | p50 / p99 ms | Completed | Mean commit | Active's cores: busy; stolen | Held |
|---|---|---|---|---|---|---|---|
| `8553eed` | 3,200 | 3 | 141 / 956 | 3,176 | 20 ms | 86%; 3% | **no** |
| `b78d8df` | 3,200 | 3 | 66 / 213 | 3,202 | 10 ms | 74%; 3% | yes |
| `b78d8df` | 4,000 | 3 | 92 / 314 | 3,986 | 10 ms | 91%; 4% | **no** |
| `b78d8df` | 4,800 | 1 | 590 / 4,112 | 3,146 | 21 ms | 51%; 15% | **no** |
| `b78d8df` | 4,800 | 1 | 2,235 / 10,067 | 1,469 | 28 ms | 40%; 13% | **no** |

**The roofline is now the active's cores.** At 4,000 a second its host spent 1.8 ms an attempt, tunnels included, so eight such cores
carry about 4,400 and no store could make them carry 4,800. A bare program that sends a block to two hosts and waits for the first to sync it took 3.8 ms for
up to 64 KB, 5.7 ms for 256 KB and 13.7 ms for 1 MB. The store's 10 ms for 110 KB is on a host with no idle core.

Both runs at 4,800 landed on a host that lost 13 to 15% of its time to other tenants. Commits then took so long that batches did not grow, the log became the limit, and
the node went on taking payments in: 129,000 HTLCs were pending in the worse run, and 226 payments were unresolved after its 20 s drain.

## Five members and real power loss

The lab's power loss is a file system of our own, which drops what we believe a disk drops. The question for other machines: when two of five
lose their unsynced writes on a real file system, together and under load, is nothing lost, no channel put in doubt, and no operator needed?

Six virtual machines ran `282147b`: three hosts of 4 cores, two arbiters of one, and the lab, 3 ms apart. The load was `two-at-once.toml`'s for 230 s, with lifted limits, no relays,
and peers that could all be dialled. Each of the ten pairs lost power in turn, 19 s apart, and started again 6 s later. The two of a pair went about 0.5 s apart, but for the arbiters,
which went together. A loss killed the processes and dropped their unsynced writes. The kernel did not reboot.

| Attempts | Takeovers | Lost, failed by the node, or out of balance | Channels in doubt | First forward, median / worst |
|---|---|---|---|---|
| 92,145 | 8 | 0 | 0 | 0.68 / 1.13 s |

That is one run. The worst was a successor that lost power in its turn, half a second after it took over. The arbiters' one core was 50 to 70% busy, the network's tunnels included.

## The rate with the peers in parts

On one machine of 32 cores the lab's peers fill it at about 5,000 payments a second, before the node does. The question for other machines: with three hosts of 8 cores to themselves, what is the
highest rate at a p99 of 250 ms, what bounds it, and how long does a takeover take at two thirds of it? By the peers' earlier cost of 3 ms an attempt, 12,000 a second need four or five more machines of 8 cores.

`experiments/separate-machines/machine.sh` starts each machine's share. All were virtual machines of 8 AMD EPYC cores, 2 ms apart through tunnels. The load was `capacity.toml`'s mix for 24 to 28 s, with the limits lifted,
since on the shipped ones its busiest small channels [run out of slots](overload-window.md#the-tail-of-capacity-is-slots). It began about 15 s after the start. Each row is one run, and the waits are the worst part's.

| Build | Parts | Offered | Completed | p50 / p99, ms | Refused | A commit, ms | Cores: workers; the active's host | Withheld from the standbys |
|---|---|---|---|---|---|---|---|---|
| `be3138d2`, with the longer wait for checks | 5 | 4,000 | 3,880 | 167 / 483 | 0 | 39 | 4.0; 5.6 | 43%, 46% |
| `be3138d2` | 5 | 5,000 | 4,040 | 455 / 5,030 | 5,668 | 40 | 2.9; 4.6 | 37%, 28% |
| | 5 | 6,000 | 2,840 | 846 / 19,540 | 68,000 | 34 | 4.1; 6.1 | 5%, 55% |
| `08094cb5` with [the changes for overload](overload-cost.md), on other machines | 4 | 5,000 | 4,960 | 62 / 194 | 0 | 11 | 3.0; 5.0 | 9%, 3% |
| | 4 | **7,000** | 6,916 | **77 / 224** | 0 | 10 | Not noted; 5.5 | 1%, 1% |
| | 4 | 8,000 | 7,900 | 115 / **424** | 0 | 14 | 4.0; 6.2 | 1%, 24% |
| Invalid: one part started 2.2% late | 4 | 12,000 | 10,650 | 325 / **2,605** | 6,284 | 17 | 4.2; 6.8 | 1%, 0% |
| `c6b25504`, on a third set, 4 ms apart. Invalid: one part started 2.4% late | 4 | 7,000 | 6,480 | 258 / **1,333** | 0 | 15 | Not noted; 6.5 | 1%, 9% |

**7,000 a second held once, and 12,000 do not.** In the last row two of the peers' machines were losing 30 and 49% of their time beforehand, and the other two parts had a p99 of 266 and 411 ms. The sets of machines differ too much to compare the builds. A second run at 8,000 had a p99 of 265 ms before its crash.

- **After that crash** the first payment took 0.6 s, and 99% of channels **2.1 s**, against the 3 s wanted. Every connection ended, since the hosts had no common address. The successor fell behind, and refused 496 payments.
  A host's loss was not run. No safety check found anything in any of these runs.
- **At 12,000 the active's host is nearly full.** Its workers took 0.37 ms for a forward, of which 36% was the curve, nearly all signing, and 13% the kernel. The network's own tunnels took about 1.3 cores, and the store's member 0.8.
  The peers' machines were full too, and the three valid parts had a p99 of 620 to 930 ms.
- **On a slow commit the log is the limit.** Where the standbys lost a third of their time, commits took 35 to 40 ms, and the log was congested in most turns while the workers were half idle.
  The writes in flight may hold only what commits in 48 ms, so they no longer overlapped. That guards the lease, and was not changed.
- **A part costs the store a watch.** The standbys' members, which served two each, used 0.3 to 0.5 cores, about as much as the leader's.
