# Lines for room and for slots

## The problem

On the shipped limits `hot-peers`, `long-holds` and `probe-storm` had a p99 through the node of 2 to 8 s, with most cores idle. No [bound on losses](../docs/internals/attacks.md#what-stays-open) may rise.
**All three now meet their limits, `probe-storm` only with the machine to itself. Overload still collapses.**

All runs had one virtual machine of 32 AMD EPYC cores for the lab and the hosts. Each figure is of one run. `experiments/admission/lines.patch`, on `ed384bef`, has the trace and each trial behind a switch.
The two patches beside it change `experiments/overload/model.rs`.

## Room for small HTLCs

The lab's transcript gives each slow forward's channels. In `hot-peers` they came over two, of 43 and 24 million sat, which each get about 130 payments a second for a time.
Their shares allow an HTLC to stay 0.68 and 0.37 s. The receiver alone holds it for 0.56 s on average. So no scheduling could have cured this.

A loan did not help, because it was a count: 30 HTLCs, [so that no fee rate takes more than 30 slots would](bugs/loan-passes-thirty-slots.md). But that worst case is 30 HTLCs just under one rate's threshold.
Honest ones are mostly far smaller, so the channel stood still with a fraction of it at risk.

| Option | Verdict |
|---|---|
| Free room sooner, with fewer rests | By arithmetic a quarter at most |
| Let the smallest go first | By arithmetic 175 to 280 forwards are still slow, and the limit allows 165. The largest would wait for 30 s |
| Pool a peer's shares | It raises a channel's bound, and the busiest channel has no sibling |
| **Make the bound itself the rule** | Chosen. Past the share, the HTLCs up to each size may add up to 30 of that size. That is about 110 of this mix, against 30 to 56 |

At each fee rate a channel can lose exactly what it could before, and `no_fee_rate_takes_more_than_the_share_or_than_it_would_from_thirty_slots` checks that. The pool's limits are unchanged.
**The cost:** a thief used to have to guess the spike's rate. With many slots it can now place a ladder of sizes that reaches the bound at any rate.

| | Through the node, p50 / p99, ms | Limit at p99 | Held up for that room | Refused | The slowest 1%, whole wait, s | Of that, at the payer |
|---|---|---|---|---|---|---|
| `hot-peers`, [before](where-the-time-goes.md#the-other-hard-cases-on-080) | 50 / 4,300, and 3,200 with streams | 300 | 1,954 | 0 | 33.5 | 32.4 |
| **Now** | 48 / **122** | | 57 | 0 | 6.0 | 5.5 |
| `long-holds`, before | 10 / 2,200 | 1,000 | | 125 | 43.5 | 42.6 |
| **Now** | 15 / **399** | | 4 | 89 | 42.3 | 41.4 |

The two new runs went side by side, and not in turn with the old. They also had *passing*, below, which acts only on lines for slots: `hot-peers` had none, and in `long-holds` 27 forwards went on from one.
On a machine with a load of 100, the rule alone took `hot-peers` from 7,223 to 724 ms.

What payers still wait for is their own channel's slots, which held payments fill. All 89 refusals were for one far channel with 30. More slots would raise a bound.

Later runs refused 58, 96 and 97, and we suspected the changes for overload. The transcript of the last shows the same cause. All 97 were for one channel, 450 ms away and with no sibling, which 263 payments named.
A fifth of those are held for 75 s on average, so they need about 50 slots. Its 30 were full, up to 27 of them with HTLCs older than 10 s, and each refusal came 0.3 to 9.3 s after its offer.
That is the rule for a line that stands still, and no machine had a fault.

## `probe-storm`

A machine was borrowed for this question: why is its p99 8 s while the workers idle, and what caps the work that completes in overload?

**First the log.** A second into the storm it is congested, so workers stop reading. They use a fifth of a core each, and a revocation takes 400 to 600 ms while peers answer in 25.
An attempt logs 9.4 KB with streams, or 28 MB a second. Writes no longer overlapped, and the store took one of 1 MiB at most every 41 ms.

**Then the limit on new outputs.** A signature adds [six HTLCs and one for each that is pending](bugs/resume-4.md). A probe has ended by the time a slow channel signs again, so batches cannot grow to make up for the delay.
Hubs' channels signed about once a second, with 60 to 80 forwards arriving.

**And the machine.** The lab and the hosts keep over 20 cores busy. The same build had a p99 of 1.3 to 1.7 s alone, and 4 to 9 s beside a few idle clusters that waited for their turn.

**The cause in the log** was its measure of the store. It judged what may be in flight by the last write's own bytes and time. Overlapping writes are small, so a quick store looked like a thin link, and got 256 KiB.
A moment's queue then ended the overlap, and one large write at a time kept that queue alive. It now counts all that was in flight when the write left, and allows 4 MiB if that would commit within 48 ms.
One write still holds 1 MiB at most, and a slow store gets what it did.

| Through the node at p99, ms | Alone, in turn | Beside other clusters |
|---|---|---|
| As it was | 1,741; 1,324 | 6,532; 8,877* |
| Counting all in flight | | 6,057*; 5,446* |
| **That, and 4 MiB** | **615; 578** | 5,646*; 3,089 |
| That, in writes of 512 KiB | 578; 975, each the last of a series | 10,888* |

A star marks a run that the lab called invalid. Smaller writes were not chosen because, by arithmetic, they cost a disk with syncs of 25 ms up to half of its rate.
The median payer's whole wait fell from 1.8 and 2.2 s to 1.4. The slowest 1% still wait 19 s, of which 17 are for their own slots. One payment of 45,230 was refused, in one run. It was not timed against the old rule at 400 a second, in a takeover or on a thin link. With it, side by side, `store-stalls` passed, `freeze-16000` met its limits in an invalid run, and `zones` missed only at p50, as before.

| Trial on the lines for slots | Result |
|---|---|
| *Passing*: once the oldest has waited a second, the newest goes first | In the model, forwards over 1 s fell from 1,490 to 592, but p99 rose from 4.9 to 5.4 s. On the node, 7.6 against 9.0 s and 5.1 against 7.9, which is within the spread. Not shipped |
| Refuse at once behind a line that is half a second old | 568 refused and 6.9 s, beside other clusters. With writes of 256 KiB on a quieter machine, 282 and 0.75 s. The two were not told apart, and a burst would lose payments that now pass. Not shipped |

We had guessed that slots were the whole tail, as the model says. They are what is left when the log keeps up.

## Overload

At 10,000 offered a second on two cores a host, for 30 s, 678 completed. The log was never congested.

| Seconds of load | Lag, s | Incoming HTLCs | Offered on, a second | Refused, a second |
|---|---|---|---|---|
| About 2 to 6 | 1.4 to 3.2 | 17,000 to 39,000 | 2,400 | 0 |
| 14 to 18 | 5.5 to 6.3 | 80,000 to 101,000 | 970 | 4,300 |
| 22 to 26 | 4.8 to 5.1 | 114,000 to 130,000 | 450 | 5,800 |

Of 91,000 refusals, 82,000 were shed and 8,000 were for cover. **Shedding does not shorten the line.** The workers take in 6,000 to 9,000 offers a second only to fail them, and each stays in every commitment for four turns of 5 s.
The lag narrows the window to one forward a channel, so what little is admitted also takes that long.

| In the model, with a crash | 4,000: completed; 99% of channels, s | 6,000 | 10,000 |
|---|---|---|---|
| As it is | 3,112; 7.6 | 2,564; 8.9 | 1,533; 23.8 |
| A window of at least 4 | 3,146; 7.5 | 2,747; 14.1 | 1,866; 30.7 |
| At least 16 | 3,182; 7.5 | 2,944; 17.7 | 2,258; 31.6 |
| Removals give way for 3 s | 3,169; 7.2 | 2,653; 10.8 | 1,562; 26.0 |

A wider window completes more and lengthens a takeover, so it was not shipped. Letting signatures with new offers give way changed nothing, and nor did signing straight after a check. The model is kinder than the node, whose lag was three times as long.

**What stands in the way** is the cost of a refusal, which BOLT 2 makes most of a forward. **Not traced:** a log that the load itself makes slow counts as an outage, which turns on the order for backlogs.
In one disturbed storm the lag then rose from 1 to 11 s.

`rush.toml` ran once on 16 cores with `76458b67`. The node refused nothing, and took 153 ms at p99.
