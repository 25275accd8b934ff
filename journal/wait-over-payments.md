# The wait over payments

## The problem

The lab judged a takeover by 300 channels, sampled evenly. Most channels are idle, and a takeover of 0.8.0 keeps idle
connections and ends busy ones. So it passed a takeover that ended under 1% of the connections, when 95% of the payments
were on those. To judge the load's own payments, the lab must know what each would have taken without the fault.

The aim was that a fault which does nothing reads under 0.1 s at p50 and 0.4 s at p99.

## The options

| A payment's usual time is | It reads with no fault, p50 / p99, in seconds | Cost |
|---|---|---|
| The median between the same two classes, before the first fault | 0.00 / 0.8 to 2.7, in nine runs | None |
| That of the same payment in a run of the same seed with no fault | 0.00 to 0.02 / 0.18 to 0.40 in four runs, and 1.0 in one | A second run |
| What a model of BOLT 2's rounds gives for the schedule | Not built | |

Those figures are from a trial on 0.8.0, at 400 payments a second on 16 shared cores. The medians fail because a payment
on a busy channel waits for rounds that others began, up to a round trip at each of several steps, and the busy channels
change every 15 s. A model would know that, but not the node's limits or rests, so it would charge their waits to the
fault.

## The decision

A file that expects one of the three figures gets a control run, after the real one and on a new cluster. It differs
from the trial's in three ways:

- **It replays the real run's channels.** A draw depends on the ledger, and so on which earlier payments had ended.
- **Its faults stay, and do nothing.** Each still samples its 300 channels, and those payments share channels with the load.
- **A payment is two legs,** on either side of its hold. One that ended before the fault is left out, with its noise.

A control run that has a takeover, starts payments late or fails a safety check makes the run invalid, since a slow twin
would flatter the fault. Other files keep the medians, and take no longer than before.

A payment that was abandoned counts as endless, like one that the node failed. Time without a majority is not taken off.

## The noise

One run of each file on 0.8.0, on 16 cores that did nothing else. Its faults were replaced by six of `lose_packets` with a share
of 0. Each caught 800 to 1,000 payments.

| Traffic | p50 | p99 | The sample of channels, p50 / p99 |
|---|---|---|---|
| `exchanges.toml` | 0.00 | 0.17, 0.17, 0.17, 0.21, 0.23, 0.34 | 0.02 to 0.07 / 0.24 to 0.86 |
| `lossy.toml`, without its loss | 0.00 to 0.01 | **0.38, 0.44, 0.46, 0.47, 0.49, 0.49** | 0.00 to 0.06 / 0.23 to 0.59 |

**The second misses the aim at p99.** Its figures are about one round trip of the far peers, 450 ms, who have an end of a tenth of its
payments. The likely cause, which was not traced: the two runs draw different jitter, so an update that just catches a round in one just
misses it in the other. The median of several control runs would remove only the control's half of that, and each costs a whole run.
Jitter that follows from the seed and the time alone might remove more, and was not tried.

On a machine with three times as much work as cores, the same run read 7 s at p50, and the lab called it invalid.

## Warming up

For 90 s after a start, the node treats a queue as the backlog of an outage, and lets forwards wait that it would
otherwise refuse. `capacity.toml` lasted 75 s, so it never saw the steady rules. The lab could have idled in every run
without faults, but that would add 90 s to many tests. A file now asks with `warm_up_s`.
