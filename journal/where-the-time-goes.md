# Where the time goes

The main job is to forward payments while a host is lost. These are its figures for `e1bef9e9` ("now"), beside 0.8.0 (`a3ba462d`) and the first build
that [logged its streams](logged-streams.md) (`2a16b3bb`, "first streams"). Times are in seconds.

## Method

One virtual machine of 32 AMD EPYC cores held the lab and all three hosts, so nothing here was measured on separate machines. Two runs went
side by side, each on 16 cores. A run was `picket-lab run workloads/NAME.toml --picket PROGRAM --report FILE`, at full size.

**Each figure is of a single run, unless several are listed.** No safety check found anything in any run, and the node failed no payment in those of `e1bef9e9`.

| Runs | Order | Time that the machine's host withheld |
|---|---|---|
| `zones` and `zones-slow-move`, on 0.8.0 and now | In turn, three each, with the newer lab. `exchanges` ran beside 0.8.0, and another file beside each of the others | 0.4% at most |
| Now: `exchanges` three times, `crashes`, `pauses` and `lossy` | On the other 16 cores | 2.4% in `lossy`, and 0.3% at most otherwise |
| The other runs of 0.8.0, and first streams | Earlier, side by side and not in turn. `busy`, `many-wallets` and `probe-storm` had all 32 cores | 9% in `grey` and 0.8.0's `lossy`, 5% in `stuck-address`, the other `lossy` and one `zones`, 2% in `busy`, and under 1% otherwise. [Two worse pairs](#disturbed-runs) are set apart |

## The main job

`exchanges.toml`: 3,810 channels and 400 payments a second, 80% of them on eight peers. The active's host loses power, twice in a run.
The address moves 1 s after it is requested. The address and the lease can now be [at different hosts](asking-early.md), so two of the six losses moved no address.
The later tables leave those two out.

| What a loss adds to a payment | p50 | p99 | Connections ended | Payments on those |
|---|---|---|---|---|
| **The limit** | **1.06** | **1.7** | 0 | |
| **Now, four losses** | **1.14, 1.21, 1.23, 1.31** | **1.94, 2.07, 2.12, 2.14** | **0** | |
| Now, the two with no move | 0.13, 0.18 | 0.81, 0.82 | 0 | |
| First streams, two losses | 1.30, 1.66 | 1.97, 3.07 | 0, and [60](bugs/stream-with-a-hole.md) | 0 and 1% |
| 0.8.0, four losses | 1.32, 1.45, 1.47, 9.73 | 20.9, 23.3, 27.7, 28.8 | 9 to 17 of 3,208 | 58 to 82% |

The limit is arithmetic: the move, 0.01 to notice and commit, and the payer's round trips to be heard and to send again from a slow start.

| Phase, done after the fault | Now: 50% | 90% | Last | 0.8.0: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Address requested | | | 0.17–0.19 | | | 0.27–0.30 |
| Epoch committed | | | 0.25 | | | 0.25 |
| Sockets restored† | 0.27–0.29 | 0.28–0.29 | 0.28–0.29 | | | |
| Address moved | | | 1.22–1.24 | | | 1.32–1.35 |
| Peers probed† | 1.33–1.38 | 1.45–1.63 | 1.48–1.65 | | | |
| Peers heard† | 1.51–1.56 | 1.71–1.78 | 2.06–2.13 | | | |
| A sampled payment locked in | 1.55–1.70 | 1.77–1.89 | 3.0–3.3 | 1.70–1.72 | 1.81–1.88 | 21–29 |
| Forwarded | 1.64–1.78 | 1.87–1.93 | 3.0–3.3 | 1.75–1.76 | 1.88–2.23 | 21–29 |
| Settled | 1.96–2.09 | 2.84–2.93 | 3.7–4.0 | 2.03–2.04 | 2.92–3.03 | 21–29 |
| Ended connections replaced | None ended | | | 1.45–2.66 | 1.7 to over 30 | 20 to over 30 |

† From the node's log. 0.8.0 does not log these.

The next table has the whole wait of the payments that a loss caught, less their holds. For 0.8.0 it has the two losses of one run.

| | Now, the whole run | Now, at a loss | 0.8.0, at a loss |
|---|---|---|---|
| **The quickest 90%, mean** | **0.43** | **1.49–1.68** | **2.62, 6.99** |
| Waiting for the epoch | 0 | 4% | 3%, 1% |
| Waiting for the address | Under 1% | 40–46% | 29%, 12% |
| Waiting for a new connection | 0 | 0 | 28%, 73% |
| Waiting at the payer, for its turn or a slot | 4% | 4–6% | 5%, 1% |
| Rounds with the two peers, on the wire and at those peers | 92% | 43–46% | 33%, 12% |
| In the node: computing, commits and limits | 4% | 2–3% | 2%, 1% |
| **The slowest 1%, mean** | **3.2–3.4** | **3.8–4.6** | **21.4, 29.4** |
| Of that, waiting for a new connection | 0 | 0 | 88%, 91% |
| **The active's 16 cores,** at a loss until 90% of the sample had settled | | | |
| Computing | 9% | 9–10% | 8% |
| In the kernel, which has all its sending | 3% | 3–4% | 3% |
| Idle | 88% | 87% | 89% |
| One commit, in ms, with a sync of 3 and a round trip of 2 | 8.7–9.0 | 10.1–11.7 | 9.5, 10.1 |

The disk has no share of its own: its time is inside the commits, and so inside the node's 2 to 4%.

**Why the last were last.** The machines mostly waited, and for others.

- Now it is the far peers, 450 ms away. Each of the ten slowest payments of each loss had one at an end. The slowest 1% spent 63 to 71% of their wait
  in rounds with the peers, and 26 to 29% waiting for the epoch and the address.
- In 0.8.0 a takeover ends the exchanges' connections, which are never at rest, and three of those cannot be
  dialled and redial within 30 s. That peer's redial is the whole tail, and in one loss also the median.

**What stands in the way.** All four losses are within 1.3 times the limit. The request comes after 0.17 to 0.19 s, where the limit allows 0.01, and that is
about all of the gap at p50. It [waits for half a lease of silence](asking-early.md), since a false alarm costs a move. The move itself is the network's, and [anycast](anycast.md) needs none.

**No run of the file passed.** Its sample of channels waited 1.54 to 1.64 at p50 and 2.22 to 2.30 at p99, against limits of 1.45 and 2.2, and one loss missed the payments' 1.3.
Most of the sample is idle, and idle peers are [probed at a steady rate](probing-peers.md): the last 0.25 to 0.43 s after the move, where first streams took 0.05. Whether that is the cause was not tested.

## The other hard cases now

At p50 / p99. Bold marks a missed limit. No connection ended, and no payment waited 10 s.

| File | Fault | Payments | Sample of channels | Limits | First streams: payments |
|---|---|---|---|---|---|
| `crashes` | Three kills | 0.10 / 0.55, **0.16 / 0.80**, 0.07 / 0.60 | **0.32** / 0.63, **0.35 / 1.15**, 0.25 / 0.84 | 0.15 / 0.6; 0.3 / 1 | 0.11 to 0.27 / 0.75 to 1.19 |
| | Two handovers | 0.07 / 0.49, 0.03 / 0.52 | 0.25 / 0.73, 0.26 / 0.93 | | 0.05 to 0.06 / 0.54 to 0.57 |
| `pauses` | 0.4 s | 0.48 / 1.41 | 0.89 / 1.43 | 1.3 / 2.2; 1.45 / 2.2 | [Invalid](#disturbed-runs) |
| | 3 s, with no move | 0.13 / 0.80 | 0.42 / 1.22 | | |
| | 8 s | 1.17 / 2.13 | **1.55** / 2.05 | | |
| `lossy` | A host's loss | 1.26 / 3.27 | **1.52 / 3.84** | 1.5 / 3.5 for both | 1.54 / 3.03 |
| | A kill | 0.08 / 1.14 | 0.29 / 1.22 | | 0.29 / 1.21 |

After a kill the epoch commits in 0.05 to 0.06 s, where first streams took 0.20 to 0.24. An [earlier run of `crashes`](probing-peers.md#at-full-size), at `6c034e91`, was worse: up to 1.02 at p99 for a kill, and 0.20 / 0.84 for a handover.

Builds shortly before this one ran [`anycast`](anycast.md#measurements), [`stuck-address`](stuck-address.md#measurements), [`grey`](one-judge.md#results), [`many-wallets`](probing-peers.md#at-full-size),
and [`hot-peers`, `long-holds` and `probe-storm`](lines-for-room.md). [`busy`](overload-cost.md#busytoml) ran later.

## In turn with 0.8.0

Three runs each, by the worst fault of a run. These files have no control run, so their p99 over payments is [too high](wait-over-payments.md).

| | 0.8.0 | Now |
|---|---|---|
| `zones`: channels at p50, limit 1.7 | 1.59, 1.68, 1.60 | 1.58, 1.53, 1.50 |
| At p99, limit 3 | 2.65, 2.60, 2.69 | 2.58, 2.47, 2.67 |
| Payments at p50 | 1.44, 1.45, 1.44 | 1.38, 1.34, 1.33 |
| At p99 | 4.27, 3.50, 3.54 | 3.19, 3.33, 3.20 |
| Connections ended | 32, 26, 27 | 0 |
| Payments over 10 s | 13, 5, 6 | 0 |
| Through the node away from the faults, at p50, in ms | 12.0, 11.9, 11.9 | 14.8, 13.2, 12.0 |
| The active's CPU for an attempt, in ms | 4.64, 4.51, 4.60 | 4.85, 4.65, 4.37 |
| An instance's peak memory, in MB | 247, 238, 236 | 285, 285, 287 |
| Bytes of log for an attempt | 5,756, 5,757, 5,784 | 8,132, 8,118, 8,100 |
| `zones-slow-move`: the address moved after | 8.33, 8.33, 8.32 | 8.20, **13.96**, 8.20 |
| Channels at p50, limit 9 | **9.24, 9.02, 9.13** | **9.23, 15.5, 9.09** |
| At p99, limit 11 | 10.78, 10.70, 10.74 | 10.15, **50.7**, 9.96 |
| Connections ended, limit 65 | 31, 26, 17 | 6, **916**, 8 |
| Payments over 10 s | 117, 139, 99 | 49, 3,144, 28 |

`zones` passed in all six runs. Streams now cost 41% more log, where the aim was half, and about 45 MB.

**One slow move in three [ended 6 s late](bugs/slow-move-begun-again.md),** for a fault in the judge that has been fixed since. The other two were level with 0.8.0 at p50 and quicker at p99, so the 10.3 to 10.7 at p50 that
[10 cores gave](stuck-address.md#measurements) did not come back. In those two, half of the peers were probed by 8.4 to 8.5 s and heard by 8.6 to 8.7 s, and the last was heard by 9.1 to 9.3 s.

Two earlier builds with streams ran `zones` three times each, on the same kind of machine.

| | `2a16b3bb` | 0.8.0, side by side | `3bc9ae46` | 0.8.0, in turn |
|---|---|---|---|---|
| Channels at p50 | **1.81, 1.72, 1.87** | **1.78**, 1.70, **1.76** | 1.64, 1.65, **1.74** | 1.56, 1.60, 1.60 |
| At p99 | 2.62 to 2.79 | 2.49 to 2.70 | 2.48 to 2.54 | 2.53 to 2.78 |
| Connections ended | 0 | 0.8 to 1.0% | 0 | 1.1 to **2.7%** |
| Bytes of log for an attempt | 11,249 to 11,298 | 5,757 to 5,780 | 11,184 | 5,758 |

## Where the CPU goes

One `perf` profile of `ee0c5c83`, in `zones.toml` without faults. The machine was loaded, so the shares say more than the times.

| Part | ms for an attempt |
|---|---|
| The active's 16 workers | 3.8. Of that, 1.5 is the curve, and 0.5 is waiting calls and interrupts. The rest is spread thin, with no symbol over 0.12 |
| Its tunnel | 0.7 |
| Its log | 0.3 |
| The relay | 0.75 |
| The store's leading member; each other | 0.75; 0.4 |
| Each standby | 0.4 |

## The other hard cases on 0.8.0

The worst fault of each run, at p50 / p99.

| File | Payments | Sample of channels | Connections ended | Payments on those | Over 10 s | Target |
|---|---|---|---|---|---|---|
| `exchanges` | 1.47 / 28.8; 9.73 / 27.7 | 1.63 / 23.2; 1.62 / 27.6 | 0.3%; 0.5% | 58–82% | 2,928; 2,357 | 1.3 / 2.2 |
| `crashes` | 22.6 / 44.5; 13.0 / 25.8 | 0.56 / 9.48; 0.56 / 3.12 | 0.4%; 0.5% | 11–90% | 5,170; 3,829 | 0.15 / 0.6 |
| `lossy` | 1.25 / 5.14 | 1.62 / 3.05 | 1.4% | 34–38% | 16 | 1.5 / 3.5 |
| `grey` | 14.3 / 48.7 | 5.16 / 53.3 | 7.4% | 0–97% | 7,726 | 0.3 / 3.5 |
| `busy` | 1.76 / 28.8 | 1.96 / 4.45 | 8.6% | 62–78% | 2,414 | 1.8 / 3.5 |
| `many-wallets`‡ | 3.53 / 25.9 | 3.82 / 7.58 | 1.0% | 54–71% | 86 | 2.8 / 4, for channels |
| `stuck-address`‡ | 75.7 / 81.9 | 75.8 / 79.7 | All | All | About 27,900 | First forward in 5; it took 73 |
| `pauses` | [Invalid](#disturbed-runs) | | | | | 1.3 / 2.2 |

‡ These have no control run, so their p99 over payments is [too high](wait-over-payments.md) by 1 to 3 s.

In each but `stuck-address`, the slowest 1% mostly waited for a new connection. In `crashes`, a later fault also catches the payments that
still wait from an earlier one. In `grey`, a host that lost a fifth of its packets to peers stayed active for 7 s. In `many-wallets`,
the second and third pauses locked in half of the sample only 1.4 s after the address had moved, against none for the first, and that is not
traced. Its longest gap was 2.5 s: the stall of 20 s that one earlier run had did not come back.

| Traffic | Through the node, p50 / p99 | Target at p99 | Failed by the node | The slowest 1%, whole wait | Of that, at the payer |
|---|---|---|---|---|---|
| `hot-peers` | 0.05 / 4.3 | 0.3 | 0 | 33.5 | 32.4 |
| `long-holds` | 0.01 / 2.2 | 1 | 125 | 43.5 | 42.6 |
| `probe-storm` | 0.05 / 2.5 | 1 | 0 | 18.2 | 16.5 |

The time through the node hides most of these waits, which pass before the payer can offer its HTLC. At `d6f16634`, `hot-peers` had
a p99 of 3.2. There the node's metrics named the limit: room for HTLCs too small to claim held up 1,746 forwards for 2,127 s on the incoming
side, and 208 for 487 s on the outgoing.

## Disturbed runs

These are of the earlier builds. Their times say nothing, but their counts show what a starved machine does.

| File | 0.8.0 | First streams |
|---|---|---|
| `pauses`, which the lab called invalid | The three pauses ended 14, 10 and 920 connections | None ended |
| `crashes` | Up to 46 ended at a kill | 12 ended at one kill, and 1 at a handover |

`pauses` was invalid for the machine and not for the lab: a later run of the same file and build was valid.

No payment failed. The lab did not call those runs of `crashes` invalid: it starts payments on time, and so does not notice every theft of the
hosts' time. A slow control run flatters: in `pauses` it made the median read 0.
