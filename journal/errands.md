# Errands: the standbys' cores

## The problem

The active held a p99 of 250 ms up to 600 payments a second for each core, with 70% of its time in the curve. The standbys idled. They verified signatures only behind a backlog,
and any further message on a channel had the active verify at once. Twice the rate needs half the active's time, so nearly all of the curve had to go.

## What can leave

| Work, with its share of the active by the [earlier profile](node-cost.md) | Verdict |
|---|---|
| Verifying, with the keys and the transaction that it needs: about 43% | Sent. The claim holds all that it rests on |
| The keys of the peer's next commitment: 13% | Sent as soon as its revocation brings the point, so nothing waits for them |
| The two multiplications of an onion: 7% | Sent with the claim, unless the onion is blinded |
| Our next point: 3% | Comes back with a true claim |
| Signing: 10% | Stays. A signature on uncommitted state would exist outside the gate |

A standby may have other secrets than the active, as one without the imported keys would. A wrong key would have us sign what the peer rejects, and it would close.
So each answer is right or unused whatever the standby holds. Keys were derived from public points alone, for 12 µs more, and a true claim was [wrongly](bugs/errand-with-other-secrets.md) taken to prove the seed. A question [now names the secrets](cost-by-cause.md#two-cores-a-host).
An onion's secret is used only if the onion's own HMAC holds under it.

## Each step

`capacity.toml`'s mix on the shipped limits, with two cores for each instance. One run each, ahead of other work that kept the load at 100 to 180.

| | Offered | Completed | p50 / p99, ms | The active's ms an attempt |
|---|---|---|---|---|
| `03f8ff0` | 1,400 | 1,232 | 315 / 1,545 | 1.31 |
| A [cramped channel does not rest](hot-channels.md#cramped-channels) | 1,400 | 1,427 | 108 / 525 | 1.37 |
| The same | 2,400 | 1,593, with 10,365 refused | 393 / 5,496 | |
| Checks and keys are sent once a worker is busy | 2,400 | 2,015, with 2,705 refused | 119 / 1,088 | 0.74 |
| And onions; messages wait behind a check; no order without an outage | 2,400 | 2,291 | 60 / 329 | 0.58 |

The last three changes were not timed apart. Counters led to two of them:

- **A fifth of the checks were still made by the active,** because a revocation had come behind them. Those were the hot channels, with most of the signatures. With the wait it was under 1%,
  until the standbys ran short of time. The curve fell from 52% of the active's samples to 29%.
- **The order for backlogs kept a backlog alive.** It lets jobs wait for seconds, and that wait is the lag which turns it on. The line stayed 4.7 s behind with the workers a quarter idle.
  It now applies only after an outage.

What is left is signing, 22% in the kernel, and nothing else over 4%. At 2,400 a second each standby used 1.1 cores.

An answer is waited for only while answers come within 30 ms. Keys are asked for regardless, which keeps that known. Hosts 35 ms apart therefore get help with keys alone, until there is a backlog.

## Tried, and not shipped

Eight verifications at a time with AVX-512 took 5.4 µs each, against the library's 34.0, and k·P 3.9 against 26.0. A table for each peer's point took 14.1 and 9.7. By arithmetic they would give
the node 1.6 and 1.2 times its rate. The trial, in `experiments/lanes`, is hand-written arithmetic that leaves out coinciding summands, and a verifier that wrongly accepts loses a channel.

## On an idle machine

`03f8ff0` and `84428eb` in turn, three runs each, by `experiments/rate/run.py`, two at a time on 16 cores each. The newer one also has attribution data and overlapping writes.

| | Offered | Completed | p99, ms | 99% of channels after a crash |
|---|---|---|---|---|
| Before | 1,000 | 956 to 988 | 210 to 418 | |
| | 1,200 | 1,069 to 1,191 | 249 to 1,383 | |
| After | 2,000 | 1,976 to 1,978 | 190 to 196 | |
| | 2,400 | 2,251 to 2,268 | 1,192 to 1,255 | |
| With one standby | 2,000 | 1,739 to 1,794 | 1,085 to 1,211 | |
| With none | 1,200 | 1,143 to 1,154 | 518 to 794 | |
| With a crash | 2,800 | 2,203 to 2,324 | | 9.4 to 12.0 s |
| The only valid run of three | 5,000 | 1,596 | | 50 s |

**That misses 2,400 a second, and both targets for overload.** The crash at 2,800 is also slower than the one run of `03f8ff0`, which took 4.2 s with another seed. We have not found out why.
With 4,000 a second into one channel and the limits lifted, both completed over 3,700.
