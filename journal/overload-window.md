# Overload after a crash, and the tail of `capacity`

## The problem

[The release's runs](release-timings.md) missed three targets: a crash at 4,000 offered a second on two cores a host, the same at 10,000, and `capacity.toml` on the shipped limits.
**All three are still missed, but for the first one's goodput.** Two changes gain a third in goodput. They were measured too late for 0.7.0, and have since been [merged](bugs/core-5.md).

## How we measured

`experiments/rate/run.py`'s cases, on idle machines of 32 AMD EPYC cores. `experiments/overload/trace.patch`, on `c4093df`, counts each worker's jobs, waits and refusals, and puts each trial behind a switch.
`model.rs` beside it plays the same load in virtual time. Its costs are fitted to one trace, which had 2,453 completed and 12.9 s, and it gives 2,697 and 11.5 s. It has no wallet, and its peers take no time.

## Most of the 40 s came from sharing the machine

The release ran overload two at a time on 16 cores each, which leaves ten for the peers and three store members.

| The same node, at 4,000 | Completed a second | 99% of channels, s | A worker's HTLCs 10 s after the crash | Its lag then, ms | Drain, s |
|---|---|---|---|---|---|
| On 16 cores, beside another run | 1,780 | 38.3 | 20,000 | 204 | 34 |
| With the machine to itself | 2,330 | 13.4 | 8,000 | 567 | 10 |

On 16 cores the line was short while HTLCs piled up, so they waited for the peers. The pile took the wallet's cover, and 12,656 payments failed for that. The node still does not shed for slow peers.

## Where the slowest channels wait

- A payment takes four turns in the line, and so does a refusal. A turn takes 0.4 to 0.6 s, and up to 1.5 s after the crash.
- For three seconds the successor does about a quarter of its usual jobs, while 3,260 peers reconnect.
- That lag shuts the window to one forward a channel. In the model 135 of 300 sampled payments are then refused and must try again.

**The bound.** A worker does about 4,500 checks and signatures a second. One payment on each of 4,000 channels needs some 20,000, or 2.2 s of both workers, and reconnecting takes as much again.
So 5 s leaves no time for a second try, or for the load's own jobs. With no window at all the model took 9 s.

**The profile is flat.** On a busy machine, the active spent 35% in the curve and 17% in the kernel, and no other function had over 2%.

**A refusal** is still read, peeled and logged, and is in all four commitments of its incoming channel. It saves only the outgoing half. One traced worker forwarded 1,650 to 1,850 a second before shedding began, and 900 to 1,900 with it.

## Options

In the model, as means of four seeds.

| Option | Its switches | Completed a second | 99% of channels, s |
|---|---|---|---|
| As it is | | 2,697 | 11.5 |
| A window that falls less steeply with the lag | `halves=400` | 2,972 | 11.4 |
| Spare a payment to a channel that has had none for 2 s | `spare=2000` | 2,690 | 11.6 |
| Shed nothing for 3 s after a takeover | `grace=3000` | 2,733 | 9.2 |
| Spare channels that have not forwarded since the takeover | `x=1` | 2,810 | 7.3 |
| A window of at least 32 | `least=32` | 2,990 | 8.2 |
| That, with small commitments first; large first | `fat=1000`; `fat=-1000` | 2,885; 3,066 | 15.2; 10.1 |
| A slow window, which narrows as a lag lasts | `target=500 gain=2000` | 2,916 | 12.3 |
| Late removals: a signature that only removes HTLCs gives way for 1 s | `tidy=1000` | 3,003 | 10.4 |
| **Both** | `target=350 gain=2000 tidy=1000` | 3,086 | 7.3 |

A window of at least 32 sheds almost nothing of even traffic. Sparing a channel's first payment needs state across workers, and was not built.

**Not reading from a sender** was ruled out by arithmetic. Its connection also carries the preimages and revocations of all its channels. Half of this load comes from some 200 channels, and the target lets 40 wait.

## On the node

| At 4,000 | Completed a second | 99% of channels, s | Refused | Through the node, p99, s |
|---|---|---|---|---|
| One traced run each: as it is | 2,330 | 13.4 | 68,640 | 1.4 |
| The slow window | 2,411 | 10.8 | 64,420 | 2.3 |
| Both | 2,909 | 13.9 | 40,990 | 1.5 |
| Both, on 16 cores | 1,963 | 42.4 | 50,130 | 2.3 |
| That, with late removals also in a short line, to relieve the peers | 1,922 | 42.9 | 55,610 | 2.3 |
| Three each in turn: `5f5f50a` | 1,966; 2,255; 2,436 | 16.9; 15.8; 16.0 | 85,420; 72,360; 63,780 | 1.8; 1.5; 1.2 |
| With both | 2,484; 2,968; 3,023 | 11.9; 13.7; 8.3 | 60,550; 34,260; 35,480 | 2.0; 1.2; 1.6 |

Late removals were not run alone. With the wider window about 4,000 payments failed for cover, which the model leaves out. The patch was not timed at 400 a second, at 10,000 or behind a backlog.
The load ends 15 s after the crash, so 16 s says only that the last channels waited for that.

At 10,000, `5f5f50a` with the machine to itself completed 851, 870 and 896 a second, and channels took 67, 70 and 66 s. The lab started 2.3 to 3.4% of its payments late, so those runs are invalid too.
No option took under 22 s in the model. At 2,600 the p99 was 0.9 to 1.4 s, so the highest rate is below that on the whole machine as well. The targets still take it as 2,000.

## The tail of `capacity` is slots

The longest waits were for a slot on four outgoing channels of 4 to 10 million sat, with 30 to 51 slots. In all, 4,864 forwards waited over 200 ms for one, and the worst 36 s. A hundredth of the run is about 3,400.
The busiest router's channel gets 125 payments a second, so 30 slots leave each 240 ms. Its receiver holds it for 84 on average, and the rest must cover four commitments, with their round trips and commits.
The machine is 70% busy, and whatever adds commitments makes those slower. More slots would raise a [bound](../docs/internals/attacks.md#what-stays-open).

| One traced run each | Completed a second | p50 / p99, ms | Over 200 ms for a slot |
|---|---|---|---|
| As it is | 4,832 | 66 / 2,253 | 4,864 |
| No rests on forwards from a channel with half of its incoming room taken | 4,797 | 72 / 3,783 | 5,737 |
| That, and rests of 150 ms for 400 | 4,643 | 99 / 3,778 | 6,469 |
| The former, and the log does not gather for 15 ms | 4,877 | 53 / 1,463 | 4,001 |

The model had blamed the incoming room for small HTLCs, and favoured the first two. That was wrong. The last is within the spread of the release's runs. Hurrying the log only for a channel that has a line is untried.
