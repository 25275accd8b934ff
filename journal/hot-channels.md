# Hot channels: signing less often

## The problem

`capacity.toml` completed 3,300 to 3,800 of its 5,000 attempts a second, with a p99 of 1.4 to 2 s.
The machine was out of CPU, and two thirds of both the node's and the peers' time was in
libsecp256k1. The peers checked 7.7 of our signatures for each attempt, where an attempt by itself
needs about 5.3. The rest is HTLCs that are signed again in other payments' commitments.

The busiest channel carries 185 payments a second, so about 30 HTLCs are pending on it. It signed
again as soon as the peer answered, every few milliseconds, with one or two new updates under 20
signatures. Delay anywhere leaves more HTLCs pending, which makes each commitment dearer, which adds
delay. So the rate fell over a cliff instead of levelling off.

## Options

| Design | Commit | Result |
|---|---|---|
| No rest | `608b5be` | Three runs on a quiet machine: 2,367, 3,122 and 3,191 a second |
| Rest 0.25 ms for each HTLC, from 8 HTLCs up | `8c293b7` | Alternating with those: 2,604, 2,905 and 3,124. No gain. |

Both rows were spoiled by a bug in the lab's peers that stalled large reads, found afterwards. But
the second design had faults of its own. Its rests, about 7 ms on the busiest channel, were too short
to matter. Longer ones would have slowed a quiet channel that merely holds many payments. And it
slowed only our signatures: the peer signs whenever it has our revocation.

The next design gives each channel an allowance, and keeps the revocation back during a rest. We tried
four settings at 3,000 a second, below the cliff, one run each with other work on the machine. That
work ended during the series, so trust the count of signatures more than the CPU times.

| Cost of a commitment; credit; longest rest | Signatures an attempt | Peers' cores | Node's ms an attempt | p50 / p99 ms |
|---|---|---|---|---|
| No rest | 7.65 | 12.2 | 2.56 | 17 / 90 |
| 2.5 ms an HTLC; 1 s; 80 ms | 7.50 | 11.5 | 2.40 | 13 / 85 |
| 70 ms + 2.5 ms an HTLC; 0.4 s; 100 ms | 6.76 | 8.3 | 1.74 | 17 / 115 |
| 120 ms; 0.4 s; 120 ms | 6.32 | 8.7 | 1.76 | 12 / 125 |

We had guessed that the few hottest channels were the whole cost, which is the second row. Most of
the gain is in the hundreds of warm ones, and needs a charge for the commitment itself.

That charge would break the 25 ms p99 at 400 a second, where the busiest channel signs 30 times a
second. So it applies only while the shard signed 400 commitments in the last second. What 0.1.0 shipped is
100 ms (if busy) + 1.5 ms an HTLC, with 0.5 s of credit and rests of at most 100 ms. The credit keeps
a lone payment from ever resting. By arithmetic, resting every channel would cost more than it saves,
since HTLCs would live longer and overlap; we did not run that.

The price is time through the node under heavy load: up to 100 ms more on a hot channel.

## Result

`capacity.toml`, unchanged, passed on the first run with this design: 5,017 a second, p99 189 ms.

That result did not repeat on a second, quiet machine of 32 cores. Both runs there were invalid, because
the lab, at nearly 16 cores, started payments late. One run each:

| Commit | Completed a second | p50 / p99 ms | Node's ms an attempt | To the crypto floor | Signatures an attempt | Memory / store, MB |
|---|---|---|---|---|---|---|
| `595c74e`, no rest | 4,800 | 230 / 1,137 | 1.79 | 1.32 | 7.77 | 255 / 312 |
| `09db98c`, with the allowance | 4,797 | 166 / 906 | 1.83 | 1.31 | 7.77 | 231 / 245 |

So on a machine that is out of CPU, these runs show no saving from the allowance.

## Longer rests

A saturated machine already takes about 100 ms to answer, so a rest of 100 ms gathered nothing more.
A longer one would break the p99 of 250 ms. But only forwards are in that hurry, so now they end a
rest early, and acknowledgements and settlements wait for all of it. A busy worker also stops hurrying
the log. One run each of `capacity.toml`'s mix on 1,200 channels at 1,000 a second, on ten busy cores:

| Rest; credit | Signatures an attempt | Through, p50 / p99 ms | Payer's wait, p50 / p99 s | etcd's CPU, s |
|---|---|---|---|---|
| None | 7.71 | 94 / 517 | 1.6 / 3.8 | 27 |
| None, with the log unhurried, as in all below | 7.63 | 79 / 351 | 1.1 / 2.6 | 19 |
| 100 ms; 0.5 s | 7.60 | 73 / 411 | 1.2 / 3.0 | 20 |
| 300 ms; 0.6 s | 6.21 | 62 / 353 | 1.1 / 2.7 | 21 |
| 300 ms; 0.3 s | 5.76 | 44 / 235 | 0.9 / 1.9 | 21 |
| 500 ms; 0.5 s | 5.03 | 40 / 186 | 1.1 / 2.0 | 20 |

We chose 400 ms and 0.4 s, between the last two. Those runs called a worker busy from 330 updates a
second; it is 500, so that three workers at 400 payments a second hardly rest. A commitment counts as
eight updates at most, so that one flooded channel cannot make its neighbours rest.

Later, with cheaper peers, and with the [line for backlogs](backlogs.md) and cheaper commitment keys
in the new build. One run each:

| Load | Release 0.1.0 | New |
|---|---|---|
| 1,200 a second: through p99; payer's wait p50; signatures an attempt | 122 ms; 0.49 s; 6.9 | 170 ms; 0.86 s; 5.1 |
| 2,400 a second for 12 s: completed a second; memory | 1,403; 106 MB | 1,948; 103 MB |
| 900 a second into one channel, and 100 elsewhere: completed a second | 705 | 780 |
| The same: p99 from due to arrival, for the other payments | 829 ms | 124 ms |

The first row is the price: a busy node that could still keep up answers payers more slowly. The
single channel is bound by its 483 slots or by its peer; we did not find out which.

## Memory

The active took 281 to 310 MB on `peak.toml`, against a target of 250, although 4,000 channels are
under 10 MB. 125 MB of it was transparent huge pages, which mimalloc asks for and each of 16 workers
touched in part. With them off it takes about 100 MB. We did not measure a change in CPU time.

## A wrong turn in measuring

For an hour, figures came from a machine with a load average above 100, and `nice` seemed to do
nothing. The kernel's automatic grouping gave each shell an equal share whatever its niceness.

## A shorter silence

We tried 100 ms in place of 150, for more margin in `capacity.toml`. One run each gave a p99 of 158 and 223 ms,
and 1.77 and 1.70 ms of CPU an attempt. But the run at 150 ms shared its machine with other work, and on a quiet
one it takes 165 to 171 ms. That shows no clear gain, so 150 ms stays.

## Cramped channels

On the shipped limits `capacity.toml` had a p99 of 2.4 s, and no limit refused anything. A trace of the slow forwards showed a few hot channels: waits for the room for small HTLCs on
the way in, and for one of 30 slots on the way out. Rests make each HTLC stay longer, so they lower what a limit lets through. The same held one channel's 483 slots to 1,200 a second.

A channel with half of its slots taken, 40 HTLCs or a line now pays nothing for the commitment itself, and nothing for four HTLCs to each update. With no charge at all, a peer could hold
483 HTLCs and have us sign them without pause.

With 2,000 a second into one channel, one run each, the time through the node went from 99 / 397 ms to 28 / 134. It costs about 5% more CPU under load.
