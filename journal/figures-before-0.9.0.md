# Figures before the release of 0.9.0

These were the manual's figures while 0.9.0 was being built. Those [over payments](#over-payments) are of its earlier builds, those of `peak` are of 0.8.0, and the others are of 0.7.0, unless stated. Bold marks a missed target.
[Release timings](release-timings.md#090) has the release's own.

## Method

[The lab](../docs/internals/lab.md) plays the peers and the chain, and measures from outside the node. One virtual machine with 32 AMD EPYC cores ran it
and all the hosts. A workload had the machine to itself, or 16 of its cores. Unless stated, the node has 4,000 channels, 400 payments a second and the shipped limits,
times are in seconds, and a range is of three runs, each by its worst fault. † marks a workload that lifts the limits on channels.
No run in these tables lost a payment or failed a safety check. To repeat one, run `make build` and then `target/release/picket-lab run workloads/NAME.toml`.
The files `peak`, `capacity` and `nearby`, and the cases of `experiments/rate`, now have a warm-up, which the runs of 0.8.0 and earlier lacked.

The *added wait* is how much longer a payment offered at a fault takes than it did on the same channel before. It is taken over a sample of all
channels, with no allowance for slow peers. The peers are 30 to 450 ms away. Many refuse a second connection, and over a fifth cannot be dialled.
In the next two sections the node failed no payment.

## Routed zones

[Running in a cloud](../docs/operating/cloud.md) describes the layouts. Hosts are 2 ms apart.

| Layout | Fault | Workload | Added wait, p50 | p99 | Target |
|---|---|---|---|---|---|
| A routed address that moves in 1 s | The standby at which packets enter is lost | `zones-entry-loss` | 1.54 to 1.61 | 2.43 to 2.78 | 1.7 / 3 |
| | A crash, a handover, or another standby's loss | `zones-no-move` | 0.44 to 0.50 | 1.30 to 1.46 | 0.7 / 2 |
| The same, with arbiters | Two machines lose power at once | `two-at-once` | 1.59 to 1.60 | 2.47 to 2.58 | 5 at p99 |
| A routed address that moves in 8 s | The active's zone goes dark | `zones-slow-move` | 8.99 to **9.09** | 10.69 to 10.74 | 9 / 11 |
| A proxy | A crash, a handover or a pause | `zones-proxy` | 0.52 to 0.55 | 1.74 to 2.32 | 1 / 2.5 |
| | A host is lost; one run | `zones-proxy-loss` | 2.05 | 52 | |
| The hosts' own addresses | A host is lost; one run | `zones-own-loss` | 11.8 | 68 | |

A routed address kept over 98% of the connections. Without one, a lost host ends those that entered there: **67%** at the hosts' own addresses (target 40%), and a third behind the proxy.
Those peers stay on the other two hosts, so the workload's second loss ended **49%** (target 40%). Payments of which neither end entered there waited 0.32 and 0.40 s at p50 (target 1.5).

### Over payments

At format level 4, a takeover in routed zones [keeps busy connections](../docs/internals/streams.md), which the table above predates. These are the waits that a fault adds to
[the load's own payments](../docs/internals/lab.md#the-added-wait) and to the sample of channels, at p50 / p99. They are of `2df84fc2`, with two runs side by side on 16 cores each.
§ marks a build shortly before it. [The journal](where-the-time-goes.md) has each run beside those of 0.8.0, and [what bounds each wait](hurrying-peers.md#what-stands-in-the-way).

| Fault | Workload; runs | Payments | Channels | Connections ended | Target: payments; channels |
|---|---|---|---|---|---|
| The active's zone goes dark, and the address moves in 1 s | `zones`; 3 | 1.26 to 1.32 / 3.1 to 3.3 ‡ | 1.41 to 1.49 / 2.45 to 2.59 | 0 | None; 1.7 / 3 |
| The same, with 80% of the traffic on eight peers | `exchanges`; 3 | 1.17 to 1.21 / 2.05 to 2.09 | **1.50 to 1.55 / 2.33 to 2.38** | 0 | 1.3 / 2.2; 1.45 / 2.2 |
| The same, with peers' paths losing 1% | `lossy` §; 1 | 1.26 / 3.27 | **1.52 / 3.84** | 0 | 1.5 / 3.5 for both |
| The same, behind an anycast address whose router takes 0.3 s | `anycast`; 3 | 0.15 to 0.25 / 0.98 to **1.41** | 0.46 to 0.63 / 1.34 to 1.46 | 0 | 0.5 / 1.4; 0.65 / 1.6 |
| A zone goes dark at 2,000 payments a second | `busy` §; 1, on 32 cores | 1.51 / **6.15** | 1.65 / 3.14 | 0 | 1.8 / 3.5 for both |
| The address takes 8 s to move | `zones-slow-move` §; 2 of 3 | 8.7 to 8.8 / 10.2 to 10.5 ‡ | **9.09 to 9.23** / 9.96 to 10.15 | 6 to 8 | None; 9 / 11 |
| | The third, which met [a fault that is now fixed](bugs/slow-move-begun-again.md) | 14.8 / 27.1 ‡ | **15.5 / 50.7** | **916** | |
| | 3, on 10 cores | 9.8 to 10.1 / 12.0 to 12.6 ‡ | **10.3 to 10.7 / 11.9 to 13.1** | 6 to 12 | |
| It never moves. The first forward came after 3.9 to 4.1 s, against a target of 5 | `stuck-address`; 3 | 23.6 to 23.7 / 26.4 to 26.5 ‡ | 21.6 to 21.8 / 26.0 to 26.2 | 2,512 to 2,763 | None; 28 / 32 |
| A crash | `crashes`; 1 | 0.09 / **0.82** | 0.23 / 0.79 | 0 | 0.15 / 0.6; 0.3 / 1 |
| A handover | The same run | 0.06 / 0.57 | 0.26 / 0.90 | 0 | The same |
| The active's host pauses for up to 8 s | `pauses`; 1 | 1.22 / **2.24** | **1.57 / 2.21** | 0 | 1.3 / 2.2; 1.45 / 2.2 |
| A host pauses, with 12,500 wallets online | `many-wallets` §; 1, shortened | 2.94 at p50 | **3.41** / 3.99 | 0 | None; 2.8 / 4 |
| A host loses a fifth of its packets, or can only listen | `grey`; 3 | 0.01 to 0.02 / 1.73 to 2.44 | 1.70 to 1.72 / 2.21 to 3.21 | 0 | 0.3 / 3.5; 2 / 3.5 |

‡ The workload has no control run, so this p99 is too high by 1 to 3 s. [On crowded machines](one-judge.md#results) `grey` missed its limits.

| `zones`, three runs each in turn | 0.8.0 | 0.9.0 |
|---|---|---|
| Added wait of channels | 1.59 to 1.62 / 2.54 to 2.75 | As above |
| Connections ended at a loss; payments delayed by over 10 s | 18 to 41; 4 to 23 | None |
| Through the node away from the faults, p50. The target is 1 ms more | 11.8 to 11.9 ms | 12.0 to **14.5 ms** |
| For an attempt: the active's CPU; the log | 4.5 to 4.6 ms; 5.8 kB | 4.3 to 4.5 ms; 8.1 kB |
| An instance's peak memory | 232 to 253 MB | 199 to 215 MB |

## One network

| Layout | Fault | Workload | First forward | Added wait, p50 | p99 | Target |
|---|---|---|---|---|---|---|
| A floating address | A host's loss, a crash or a handover | `internet` † | 0.45 to 0.48 | 0.37 to 0.38 | 1.16 to 1.36 | 0.6; 0.4 / 1.4 |
| The hosts' own addresses, with peers 2 to 60 ms away | The active's host is lost | `host-loss` † | 0.33 to 0.35 | 0.51 to 0.53 | 7.8 to 7.9 | 0.35 to the first |

## Waits, rate and overload

`experiments/rate/run.py` runs the cases from `capacity` down. In overload the node refuses payments, and "99% of channels" leaves out each peer's [allowance](../docs/internals/lab.md#expect).

| Case | Measured | Target |
|---|---|---|
| `peak` †, with no fault: through the node, p50; p99 | 2.8 to 3.3; 12 to 13 ms | 5; 25 ms |
| An instance's peak memory there | 210 to 214 MB | 250 MB |
| The same in the runs with faults above | 199 to 329 MB | |
| `rush`, 1,200 payments of real size a second: refused; p99 | None; 115 to 121 ms | None; 400 ms |
| `hot-peers`, one run of 0.9.0: p99; the whole wait of the slowest 1% | 122 ms; 6 s, mostly for the payer's own slots | 300 ms |
| `long-holds`, likewise | 399 ms; 42 s | 1 s |
| `probe-storm`, two runs | 578 to 615 ms; 19 s. It needs the whole machine: [beside other work](lines-for-room.md#probe-storm), **3 to 6 s** | 1 s |
| `capacity` on the shipped limits, 5,000 offered a second: completed; p99 | **4,469 to 4,884; 1.0 to 4.5 s.** The worst run refused 7,936. The slowest [wait for slots](overload-window.md#the-tail-of-capacity-is-slots) on a few small, busy channels | 4,900; 0.25 s |
| One hot channel †, 4,000 offered a second: completed | 3,659 to 3,908 | 2,400 |
| Two cores a host, 2,000 offered a second: p99 | 193 to **435 ms** | 250 ms |
| The same at 2,400 | **712 to 1,344 ms** | 250 ms |
| The same at 4,000 ‡, with a crash: completed; 99% of channels | 3,730; 4.8 s | 1,800; 5 s |
| The same at 10,000 ‡ | 3,080 to 4,700 with no crash; **33 s**, in a run that the lab called invalid | 1,400; 10 s |
| Hosts of 8 cores ‡, with the limits lifted: the highest rate at a p99 of 250 ms | **7,000 a second,** and less on noisier machines | 12,000 |
| The same at 8,000 ‡, with a crash: 99% of channels | 2.1 s. The successor refused 496 payments | 3 s |

‡ Single runs of 0.9.0 on [separate virtual machines](separate-machines.md#the-rate-with-the-peers-in-parts), by `experiments/separate-machines/machine.sh`.

## Age

`picket-lab bench age`, with a cold page cache: two runs of the smaller history, and one of the larger. The journal has [the details](history-copies.md#at-300-million).

| Measure | 30 million attempts and 50,000 closed channels, 2.1 GB | 300 million and 500,000, 21 GB | Target |
|---|---|---|---|
| From a start to `/health/standby`; then the first `FeeReport` | 1.18 to 1.45; 0.05 to 0.06 | 1.53; 0.07 | 3 |
| A blank machine votes and can take over | 0.48 to 0.73 | 0.61 | 30 |
| It holds all of the history | 11 to 12 | 99 | |
| That copy's share of two links of 1 Gbit/s | **68** to 79% | 85% | 70% |
| Through the node, p99, before and during that copy | 11.2 to 12.2; 13.4 to **20.6 ms** | 12.5; 18.4 ms | Half more |
| Finding a cheat's HTLCs | 0.10 to 0.17 | 0.08 | 1 |
| One channel's 18,000 or 21,000 forwards of the last day | 0.13 to 0.20 | 0.13 | 0.5 |
| The active's whole memory after that, which is 85 MB with no history | 96 to 99 MB | 104 MB | 50 MB for history |
| Exporting the last day's 16.5 or 19 million forwards | **5.5 to 7.6** | **7.4** | 4.9 |

`aged.toml` has 100 million attempts. A standby is wiped, and then the active's host loses power. Both runs passed, with an added wait of 2.65 and 2.71 at p99
against a limit of 3, and 280 and 265 MB of memory against 300.

## Not measured on the release

Each of these is of a build shortly before it.

| Case | Conditions | Measured | Target |
|---|---|---|---|
| Hosts 35 ms apart: through the node, p50 (`regions`) | 16 busy cores | 41.7 to **45.5 ms** | 45 ms |
| Hosts 2 ms apart with syncs of 3 ms: the same (`nearby` †) | 16 busy cores | **9.7 to 10.0 ms** | 7.7 ms |
| Two cores a host and one standby, 2,000 offered a second: completed; p99 | An idle machine | 1,739 to 1,794; 1.1 to 1.2 s | |
| With no standby, 1,200 offered | An idle machine | 1,143 to 1,154; 0.5 to 0.8 s | |
| 250,000 channels: first forward after a host's loss | Two runs on 32 busy cores | 0.60 to **0.68** | 0.6 |
| The same: 99% of channels after all three instances restart | The same runs | **6.5 to 10.5** | 5 |
| The same: memory of a standby; of the active at its peak | The later run | 1,080; **1,707 MB** | 1,200 MB |
| Disks of 22 operations a second: 99% of channels after two hosts lose power; all three | Single runs on separate machines, with part of the release's changes | **10.6 to 11.0; 20.4** | 10 |

**Under random overlapping faults, the promised 10 s is sometimes missed.** [The independent check](../docs/internals/check.md#results) has those figures.
[Interoperability](../docs/internals/interop.md#beside-lnds-own-cluster) compares takeovers with LND's own cluster.
