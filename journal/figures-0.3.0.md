# The figures of 0.3.0

These are of 0.3.0 and earlier builds, on etcd. [Performance](../docs/performance.md) has the current ones.

Every figure is measured from outside the node by [the lab](../docs/internals/lab.md), with the shipped
configuration, TLS and etcd 3.4.23. **Bold marks a missed target.**

Unless a figure names another build, it is from one run of `make bench` at `99638bd` (0.3.0). It was
stopped after 50 minutes, in its last search, which is the hub's on four cores. One virtual machine with
32 AMD EPYC cores ran all three hosts, the peers and the chain, and nothing else. It shares its processors
with other machines, so times vary from run to run. [The run's own tables](benchmark-run.md)
have every trial. Other builds ran with their own labs, and in turn only where that is said: 0.2.0 is `f601b73`,
whose node is that of `e55c82a`.

## Takeovers

4,000 channels and 400 payments a second, with 5 s between one fault's end and the next. Seconds from
the fault, as median / worst of 21. The node failed no payment.

| Fault | Targets | First forward | 99% of channels | `baseline`: first forward |
|---|---|---|---|---|
| Host goes silent | 1.0; 1.5 | 0.67 / **1.40** | 0.90 / **1.71** | 0.78 / 0.87, of 5 |
| The same, with refusing peers and a floating address | 1.2; 2.0 | 0.67 / 0.78 | 0.43 / 0.55 | |
| Instance crashes | 0.3; 0.8 | 0.22 / **0.306** | 0.44 / 0.53 | 0.26 / 0.28, of 7 |
| Planned handover | 0.2; 0.7 | 0.11 / 0.12 | 0.31 / 0.34 | not supported |

![Each takeover's first forward](images/takeovers.svg)

**One host loss and one crash missed.** That host loss came 0.9 s after another member had rejoined etcd,
and [the first early election chose nobody](benchmark-run.md#the-slow-host-loss). Its new epoch took 1.33 s
instead of 0.58 s. That crash's took 0.22 s instead of 0.15 s, for a reason that is not known.

"99% of channels" leaves out each peer's [allowance](../docs/internals/lab.md#expect). With that time left in, the
worst was 8.3 s. The commit tagged `baseline` ran on another machine of the same kind.

### On separate machines, at `7d505f6`

Three 4-core machines were the hosts and a fourth ran the peers, with a round trip of at least 2 ms.
The load was the same, and no payment failed. The lab inferred each fault from its takeover, so a
handover's time leaves out the start of the command.

| Fault | Count | First forward | 99% of channels | `baseline`: count | First forward | 99% of channels |
|---|---|---|---|---|---|---|
| Host goes silent | 21 | 0.86 / **1.001** | **1.61** / **2.23** | 10 | **1.45** / **1.70** | **2.28** / **2.84** |
| Instance crashes | 21 | 0.29 / **0.35** | **1.11** / **1.30** | 9 | **0.74** / **0.87** | **1.57** / **2.04** |
| Planned handover | 21 | **0.30** / **0.39** | **1.05** / **1.58** | | not supported | |

Handshakes bound these: they take about 0.65 s after the new epoch, on the node's four cores and the
peers' four. The [journal](separate-machines.md) splits each outage into its parts. The baseline's
lab needed a [patch](../experiments/separate-machines/baseline-lab.patch), and part of the gain over it is the lab's.

Without a floating address, peers that refuse a second connection wait out their own silence timeout.
With one of 3 s, the first forward took 3.01 / 3.24 s in 20 host losses. With 60 s, on one machine and
an earlier build, channels came back after 68 s at p50 and 76 s at p99.

## Stalls, cold starts and backlogs

The promise is 10 s. [The independent check](../docs/internals/check.md) tests it under random faults. Seconds, in one run each:

| Case | Takeovers | First forward | 99% of channels |
|---|---|---|---|
| `store-stalls.toml`: etcd's leader frozen for 4 s | 0 | 0.31 | 0.35 |
| Two members frozen for 3 s, counted from their return | 0 | 0.26 | 0.54 |
| The leader's syncs 400 ms slower | 0 | 0.92 | 0.95 |
| Two members' syncs 300 ms slower, with a burst of 4,000 | 0 | 3.4 | 5.2 |
| The leader killed | 0 | 0.21 | 0.27 |
| `refusing-peers.toml`: a host lost, and then one frozen for 20 s; the worse | 2 | 0.66 | 0.36 |
| Cold start: all three instances killed, with 40 channels | 1 | 0.20 | 0.24 |
| The same with 4,000, after 15 s of load | 1 | 0.30 | 0.59 |

A cold start reads the whole log, at [about 100 MB a second](node-cost.md#bytes). Near its longest
that adds 0.6 s at peak and up to 1 s at capacity.

**A large backlog on few cores, or slow disks, can break the promise,** as the check also found. These runs shared their cores with
the peers, on a machine that had other work, at builds shortly before 0.3.0 unless they say otherwise:

| Case | Cores | Runs | 99% of channels | What bounds it |
|---|---|---|---|---|
| [`backlog.toml`](backlogs.md#rounds-behind-27000): 27,000 payments wait for a quorum | 3 for the node | 5 | **11.0 to 13.6**; 0.2.0: **14.5 to 20.1** in 3 | 310,000 HTLC signatures |
| `freeze-even.toml`: the active frozen with 18,500 updates in flight | 10 | 2 | **11.5, 12.4** | The peers' cores |
| The same at 0.2.0, on the whole machine | 32 | 1 | 6.6 | |
| A member restarts while another is silent, as in `overlapping-disks.toml`, at `248405b` | 10 | 9 | 6.6 to 8.0, and once **12.9** | [Removing the silent member](store-elections.md#the-hint-stopped-the-store) |
| [Two disks sync 300 ms slower](lease.md) and the active's host loses power | 10 | 1 | **10.9** | Commits that follow one another |

## Waits and cost

`picket-lab run` of `peak.toml` and `capacity.toml` at `0d6c511`, as median / worst of three, in turn with
0.2.0 on one otherwise idle machine with 32 AMD EPYC cores (family 25). All six passed. `fleet.toml` is one run at
`f8f82f1`, on another such machine. The floor is the time of the node's curve operations, timed in the same run.

| Measure | `peak.toml` | Target | `capacity.toml` | Target | `fleet.toml` | Target |
|---|---|---|---|---|---|---|
| Channels | 4,000 | | 4,000 | | 50,000, with 15,000 peers | |
| Completed a second | 397 / 397 | | 5,001 / 4,999 | 4,900 | 999 | |
| Through the node, p50, ms | 3.7 / 4.8 | 5 | 41 / 49 | | 10.7 | |
| Through the node, p99, ms | 14 / 17 | 25 | 168 / 185 | 250 | 68 | 100 |
| Memory, MB | 122 / 123 | 250 | 176 / 183 | | 454 | 1,000 |
| etcd's size, MB | 58 / 59 | | 215 / 255 | 1,000 | 295 | |
| CPU an attempt, ms | 3.31 / 3.64 | | 1.71 / 1.76 | | 4.2 | |
| Times the floor | **2.24 / 2.39** | 1.25 | **1.35 / 1.36** | 1.25 | | |
| Records written to etcd an attempt, KB | **3.03 / 3.03** | 3 | 2.90 / 2.90 | 3 | **4.61** | 3 |
| Heads, keys and framing beside them, KB | **0.21 / 0.22** | | 0.01 / 0.01 | | 0.03 | |
| Host loss: first forward; 99% of channels, s | | | | | 1.23; 3.8 | 1.5; 4 |
| 0.2.0: p99, ms | 14 / 16 | | **386 / 808** | | | |
| 0.2.0: CPU an attempt, ms | 3.53 / 3.70 | | 1.81 / 1.84 | | | |
| 0.2.0: times the floor | **2.27 / 2.28** | | **1.36 / 1.42** | | | |
| 0.2.0: records, KB | **3.03 / 3.03** | | **3.37 / 3.46** | | | |

- **0.2.0's two slow runs** were those in which the machine's host withheld the most CPU time. Its third had a p99 of 173 ms.
- **The ratio depends on the machine.** Another, whose floor was a quarter lower, read **3.25** and **1.77** at
  `99638bd`. At peak a worker wakes about ten times an attempt, and the kernel alone takes a quarter of the CPU time, more
  than 1.25 would allow. Under load it takes 8%, and [no large cost is left](node-cost.md#a-third-pass) beside the curve.
- **The bytes.** At peak 2.7 KB are channel events, half of them the onion, and the rest is checkpoints. Each commit adds 0.17 KB,
  so a faster store writes more. With 50,000 channels, checkpoints write idle channels again. Less needs a new stored format.
  Lasting history is about 105 bytes a forward by its format, against a target of 160.
- The p50 at peak is about twice etcd's commit time, so 5 ms needs a quiet machine and hosts close together.
- `baseline` took **8.3** / **78** ms and wrote **3.37** KB an attempt on `peak.toml`, in one run on a busy machine.
  Its lab had a [bug](lab-peers.md) that overstates p99.

## Rate by cores

A rate of `capacity.toml`'s mix holds if, for 20 s after a ramp of 5 s, p99 is at most 250 ms and 98% of
what is offered completes. The search ends within 10%, with one run a rate. The node is kept to so many
cores, but on one machine it does not have them to itself.

| Cores | Attempts a second | p50 / p99 ms | CPU an attempt | Times the floor | Did not hold | On separate machines, at 0.2.0 |
|---|---|---|---|---|---|---|
| 1 | 421 | 36 / 180 | 2.1 ms | **1.83** | 459 | 620 |
| 2 | 950 | 50 / 203 | 1.9 ms | **1.76** | 1,036 | 1,000; 1,320 on the fastest host |
| 4 | 2,461 | 43 / 184 | 1.3 ms | **1.52** | 2,683 | 2,400 |
| 8 | 4,516 | 56 / 190 | 1.5 ms | **1.59** | 4,922 | 2,200; 2,400 in one run of two |
| 16 | 5,872 | 54 / 197 | 1.5 ms | **1.65** | 6,400, with 97% completed | |

![The highest rate by cores, beside the LDK hub](images/rate.svg)

The last column had three hosts and one or two machines for the peers, of 8 cores each, with round trips
of 2 to 5 ms. The peers were never the limit. Up to 4 cores the node's CPU was. At 8 it was the log, with
one batch of 256 KiB in flight for 19 ms at a time. 0.3.0 lets batches grow to 1 MiB, and has not been
measured there. The [journal](separate-machines.md#the-rate-on-five-machines) has all 28 runs.

### Overload

`picket-lab bench overload --highest 3000 --cores 4` offers 6,000 a second for 30 s, about 2.4 times the highest rate above.
It ran twice at `0d6c511`, on the machine of [waits and cost](#waits-and-cost), and twice more after 10 s at 400 a second.
The node always kept its lease, and failed no payment for which the outgoing channel had a free slot.

| The overload begins | Completed a second | Its worst second | Through p99; payers' p50, s | Memory, MB | Ended as the receiver meant |
|---|---|---|---|---|---|
| On a settled node | 2,473; 2,474 | 1,850; 1,607 | 5.1 to 5.3; 15 | 339; 347 | 97% |
| Just after a takeover | 2,919; 2,351 | **330; 386** | 4.2 to 5.3; 13 to 17 | 325; 362 | 97 to 98% |

**Just after a takeover it completes under 1,000 a second for 2 to 4 s.** For 10 s after a takeover or a slow commit,
the node puts new payments ahead of outcomes. The backlog cleared 17 to 21 s after the load ended.

![Completed payments in overload, in the worse run of each kind](images/overload.svg)

## Neighbours and other paths

Each row is 15 s of `peak.toml`'s load, and the waits are those of its other peers. No payment of theirs
failed. A flood starts once its channel is open, after 1.5 s, and the full one of payments 2 s later.

| Beside the load | Others' p50 / p99 ms | The thing itself |
|---|---|---|
| Nothing | 4.1 / 18 | |
| One peer keeps all 483 slots full of probes | 4.5 / 24 | 856 a second; one at a time, 36 |
| One peer offers 40,000 wrongly signed announcements a second | **5.3** / 20 | Its worker checks them, with up to a core |
| One peer is sent a tenth of all payments, and reads 2 KB a second | **5.5** / 17 | |
| New peers open channels | 4.9 / 18 | 1.44 s for one and 1.46 s for 1,000, with their confirmations |
| Ten blocks come at once | 4.7 / 16 | 0.28 s if empty, which is as fast as the lab can see; 1.07 s with 8,000 transactions each |

The two bold figures miss the 5 ms of an undisturbed node. One run each cannot tell them from chance.

| Other cases | Runs | Through the node, p50 / p99 ms | |
|---|---|---|---|
| 100 payments a second, all out by one channel | 1 | 6.9 / 15 | |
| 1,000 a second, all out by one channel | 1 | 57 / 109 | 957 completed a second |
| [2 ms between hosts](separate-machines.md#a-stand-in-for-distance), at `31947f0` on ten busy cores | 3 | 12 / 36 to 41 | With no distance, 8 to 9 / 25 to 33 |
| 20 ms between hosts, likewise | 3 | 44 to 47 / 139, 156, 556 | No takeover, and no payment failed |
| The same, with seven host losses | 1 | | First forward **1.18** / **1.45** s; 99% of channels **1.66** / **2.10** s |

## Beside an LDK hub

`lab/hub` is LDK's `ChannelManager`, [saved atomically through the same log](ldk-hub.md). It ran
the same workloads on the same cores, in the same run of `make bench`.

| | Picket | LDK hub |
|---|---|---|
| Highest rate at p99 ≤ 250 ms, on 16 cores | 70 times the hub's, by what each completed; see [above](#rate-by-cores) | 80 a second; p99 was 260 ms at 87 |
| The same on 4 cores | About 50 times | 43 a second; 267 ms at 51, where the search was stopped |
| CPU, and bytes to etcd, an attempt at the rate for 16 cores | 1.5 ms; 2.9 KB | 23 ms; 105 KB |
| `host-loss.toml`, three faults: first forward | 0.65 to 0.69 s | 3.7 to 4.3 s |
| The same: 99% of channels | 0.86 to 0.91 s | 11 to 19 s |
| The same: payments failed | 0 | 1,714 |
| The same: through the node between faults, p50 / p99 | 5.6 / 41 ms | 329 / 835 ms |
| The same: memory; etcd's size | 111 MB; 80 MB | 622 MB; 1,582 MB |

The hub's waits bound that rate, since every turn writes the whole manager. With longer waits it carries
more: it completed 381 of `host-loss.toml`'s 400 a second.

## As history grows, at 0.2.0

`picket-lab bench soak` is not part of `make bench`. It runs a cheaper mix than `capacity.toml`: 95% dust,
mostly on 60 hot channels. One run of 10,017,080 attempts on 20 cores, with other work on the machine's
other twelve. It passed every check, and no payment failed. 0.3.0 lets the log grow twice as long, so its
etcd will be larger.

| | Near 100,000 attempts | Near 10 million |
|---|---|---|
| Completed a second, of 4,200 | 4,157 | 4,197 |
| CPU an attempt | 0.60 ms | 0.60 ms |
| The node's peak memory so far; etcd's peak size so far | 149 MB; 127 MB | 187 MB; 221 MB |
| Crash: new epoch; first forward; 99% of channels | 0.19 s; 0.31 s; 1.03 s | 0.20 s; **0.51 s; 1.43 s** |

Both peaks were reached between 2.1 and 3.1 million attempts, in one step, and did not move after. The late
crash was slower after its new epoch. One of each cannot tell whether that is history or chance. History
took 19 bytes an attempt.

## What would bound 1,000,000 channels

By arithmetic from `fleet.toml`. Memory, at about 7 KB a channel with its share of connections, is 7 GB.
The store comes first: images take 0.8 GB and the log grows to five times that, past etcd's 2 GB quota and
half its suggested limit of 8 GB, and a cold start reads all of it. Idle channels would need images that
are not written again. Next is the takeover, where reestablishing is linear and would take about a
minute, and then 300,000 sockets in one process, which parking must visit within 150 ms.
