# Where the time goes

The main job is to forward payments while a host is lost. These are its figures for `2df84fc2` ("now"), beside 0.8.0 (`a3ba462d`), the first build
that [logged its streams](logged-streams.md) (`2a16b3bb`, "first streams"), and `e1bef9e9`, which came before [idle peers were hurried](hurrying-peers.md). Times are in seconds.

## Method

One virtual machine of 32 AMD EPYC cores held the lab and all three hosts, so nothing here was measured on separate machines. Two runs went
side by side, each on 16 cores. A run was `picket-lab run workloads/NAME.toml --picket PROGRAM --report FILE`, at full size.

**Each figure is of a single run, unless several are listed.** No safety check found anything in any run, and the node failed no payment in those of `e1bef9e9` and now.

| Runs | Order | Time that the machine's host withheld |
|---|---|---|
| Now | Three rounds: `anycast`, `stuck-address` and `exchanges`, beside `grey`, `zones` and 0.8.0's `zones`. Then `crashes` beside `pauses`. No run is left out | Under 0.2% |
| `zones` and `zones-slow-move`, on 0.8.0 and `e1bef9e9` | In turn, three each, with the newer lab. `exchanges` ran beside 0.8.0, and another file beside each of the others | 0.4% at most |
| `e1bef9e9`: `exchanges` three times, `crashes`, `pauses` and `lossy` | On the other 16 cores | 2.4% in `lossy`, and 0.3% at most otherwise |
| The other runs of 0.8.0, and first streams | Earlier, side by side and not in turn. `busy`, `many-wallets` and `probe-storm` had all 32 cores | 9% in `grey` and 0.8.0's `lossy`, 5% in `stuck-address`, the other `lossy` and one `zones`, 2% in `busy`, and under 1% otherwise. [Two worse pairs](#disturbed-runs) are set apart |

## The main job

`exchanges.toml`: 3,810 channels and 400 payments a second, 80% of them on eight peers. The active's host loses power, twice in a run.
The address moves 1 s after it is requested. The address and the lease can be [at different hosts](asking-early.md), so some losses move no address. All six of now's did.

| What a loss adds to a payment | p50 | p99 | Connections ended | Payments on those |
|---|---|---|---|---|
| **The limit** | **1.06** | **1.7** | 0 | |
| **Now, six losses in order** | **1.21, 1.18, 1.15, 1.17, 1.17, 1.12** | **2.09, 1.99, 2.05, 2.00, 2.09, 1.96** | **0** | |
| `e1bef9e9`, four losses | 1.14, 1.21, 1.23, 1.31 | 1.94, 2.07, 2.12, 2.14 | 0 | |
| `e1bef9e9`, two with no move | 0.13, 0.18 | 0.81, 0.82 | 0 | |
| First streams, two losses | 1.30, 1.66 | 1.97, 3.07 | 0, and [60](bugs/stream-with-a-hole.md) | 0 and 1% |
| 0.8.0, four losses | 1.32, 1.45, 1.47, 9.73 | 20.9, 23.3, 27.7, 28.8 | 9 to 17 of 3,208 | 58 to 82% |

The limit is arithmetic: the move, 0.01 to notice and commit, and the payer's round trips to be heard and to send again from a slow start.

| Phase, done after the fault | Now: 50% | 90% | Last | 0.8.0: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Address requested | | | 0.15–0.18 | | | 0.27–0.30 |
| Epoch committed | | | 0.25 | | | 0.25 |
| Sockets restored† | 0.27–0.28 | 0.28–0.29 | 0.28–0.29 | | | |
| Address moved | | | 1.19–1.22 | | | 1.32–1.35 |
| Peers probed† | 1.30–1.33 | 1.32–1.35 | 1.32–1.35 | | | |
| Peers heard† | 1.44–1.48 | 1.75–1.79 | 1.76–1.81 | | | |
| A sampled payment locked in | 1.59–1.63 | 1.69–1.78 | 3.0–3.3 | 1.70–1.72 | 1.81–1.88 | 21–29 |
| Forwarded | 1.64–1.70 | 1.78–1.81 | 3.0–3.3 | 1.75–1.76 | 1.88–2.23 | 21–29 |
| Settled | 1.91–1.99 | 2.86–2.93 | 3.6–4.1 | 2.03–2.04 | 2.92–3.03 | 21–29 |
| Ended connections replaced | None ended | | | 1.45–2.66 | 1.7 to over 30 | 20 to over 30 |

† From the node's log. 0.8.0 does not log these.

The next table has the whole wait of the payments that a loss caught, less their holds. For 0.8.0 it has the two losses of one run.

| | Now, the whole run | Now, at a loss | 0.8.0, at a loss |
|---|---|---|---|
| **The quickest 90%, mean** | **0.43** | **1.47–1.58** | **2.62, 6.99** |
| Waiting for the epoch | 0 | 4% | 3%, 1% |
| Waiting for the address | 1% | 43–45% | 29%, 12% |
| Waiting for a new connection | 0 | 0 | 28%, 73% |
| Waiting at the payer, for its turn or a slot | 4% | 5–6% | 5%, 1% |
| Rounds with the two peers, on the wire and at those peers | 92% | 43–45% | 33%, 12% |
| In the node: computing, commits and limits | 3–4% | 2–3% | 2%, 1% |
| **The slowest 1%, mean** | **3.4** | **3.9–4.4** | **21.4, 29.4** |
| Of that, waiting for a new connection | 0 | 0 | 88%, 91% |
| **The active's 16 cores,** at a loss until 90% of the sample had settled | | | |
| Computing | 9% | 9% | 8% |
| In the kernel, which has all its sending | 2–3% | 2–3% | 3% |
| Idle | 89% | 88–89% | 89% |
| One commit, in ms, with a sync of 3 and a round trip of 2 | 8.5–8.7 | 9.7–10.6 | 9.5, 10.1 |

The disk has no share of its own: its time is inside the commits, and so inside the node's 2 to 4%.

**Why the last were last.** The machines mostly waited, and for others.

- Now the slowest 1% spent 57 to 70% of their wait in rounds with the peers, and 26 to 30% waiting for the epoch and the address.
  At `e1bef9e9`, each of the ten slowest payments of each loss had a far peer, 450 ms away, at an end.
- In 0.8.0 a takeover ends the exchanges' connections, which are never at rest, and three of those cannot be
  dialled and redial within 30 s. That peer's redial is the whole tail, and in one loss also the median.

**What stands in the way.** All six losses are within 1.15 times the limit at p50, and 1.23 times at p99. The request comes after 0.15 to 0.18 s, where the limit allows 0.01, and that is
all of the gap at p50. It [waits for half a lease of silence](asking-early.md), since a false alarm costs a move. The move itself is the network's, and [anycast](anycast.md) needs none.

**No run of the file passed.** Its payments kept their limits of 1.3 and 2.2, but every loss missed both of those for the sample of channels, by 0.03 to 0.18 s.
That sample's p99 is no better than at `e1bef9e9`, which had 2.22 to 2.30, and 1.54 to 1.64 at p50. [Captures show why](hurrying-peers.md#what-stands-in-the-way): the exchanges' backlogs, and the far peers' own timeouts.

## The hard cases now

At p50 / p99, with a figure for each run. Bold marks a missed limit. Except in `stuck-address`, no connection ended and no payment waited 10 s.

| File | Fault | Payments | Sample of channels | Limits: payments; channels |
|---|---|---|---|---|
| `exchanges` | First loss | 1.21 / 2.09, 1.15 / 2.05, 1.17 / 2.09 | **1.53 / 2.34, 1.50 / 2.38, 1.50 / 2.33** | 1.3 / 2.2; 1.45 / 2.2 |
| | Second loss | 1.18 / 1.99, 1.17 / 2.00, 1.12 / 1.96 | **1.55 / 2.37, 1.54 / 2.25, 1.50 / 2.23** | |
| `anycast` | The active's host | 0.09 / 0.87, 0.13 / 0.74, 0.12 / 0.75 | 0.42 / 1.12, 0.44 / 1.18, 0.46 / 0.96 | 0.5 / 1.4; 0.65 / 1.6 |
| | A standby's | 0.02 / 0.59, 0.00 / 0.86, 0.01 / 0.59 | 0.24 / 0.85, 0.06 / 0.86, 0.09 / 1.38 | |
| | The active's again | 0.25 / **1.41**, 0.15 / 1.16, 0.15 / 0.98 | 0.63 / 1.46, 0.46 / 1.34, 0.48 / 1.22 | |
| `grey` | A fifth lost to peers | 0.02 / 1.68, 0.02 / 1.73, 0.01 / 2.05 | 1.48 / 2.15, 1.54 / 2.10, 1.56 / 3.21 | 0.3 / 3.5; 2 / 3.5 |
| | A fifth lost to the cluster | 0.02 / 2.44, 0.01 / 1.19, 0.01 / 1.28 | 0.95 / 2.86, 1.00 / 1.41, 0.78 / 1.71 | |
| | It can only listen | 0.01 / 1.69, 0.01 / 1.72, 0.01 / 1.69 | 1.72 / 2.22, 1.70 / 2.21, 1.71 / 2.22 | |
| `stuck-address` | The address never moves | 23.7 / 26.5, 23.6 / 26.4, 23.7 / 26.5 | 21.8 / 26.2, 21.7 / 26.0, 21.6 / 26.1 | None; 28 / 32 |
| `crashes`, one run | Three kills | 0.07 / 0.55, 0.09 / **0.82**, 0.04 / **0.79** | 0.22 / 0.56, 0.23 / 0.79, 0.18 / 0.75 | 0.15 / 0.6; 0.3 / 1 |
| | Two handovers | 0.06 / 0.50, 0.06 / 0.57 | 0.22 / 0.66, 0.26 / 0.90 | |
| `pauses`, one run | 0.4, 3 and 8 s | 0.41 / 1.46, 1.13 / 1.93, 1.22 / **2.24** | 0.79 / 1.40, 1.44 / **2.21**, **1.57** / 2.09 | 1.3 / 2.2; 1.45 / 2.2 |

`stuck-address` passed, with a first forward after 3.93, 4.09 and 3.98 s against a limit of 5. But it ended 2,659, 2,512 and 2,763 connections, and 4,206, 4,221 and 4,261 payments waited over 10 s:
its routers refuse a second connection until they give up the first, after 25 s.

| Phase, done after the fault | `anycast`, the active's host | `grey`: to peers | To the cluster | Only listens | `crashes`: a kill | A handover |
|---|---|---|---|---|---|---|
| Address requested | | 0.32–0.52 | 0.37–0.79 | 0.50–0.52 | | |
| Address moved, or host dropped | 0.29–0.31 | 1.37–1.57 | 1.43–1.84 | 1.55–1.56 | | |
| Epoch committed | 0.25; once 0.35 | 6.7–12.7 | 0.62–0.99 | 3.5–3.7 | 0.05–0.06 | 0.09–0.12 |
| Peers heard: 50% | 0.45–0.55 | | 0.94–1.50 | | 0.26–0.28 | 0.30–0.33 |
| The last | 0.77–0.88 | | 1.56–2.19 | | 0.57–0.59 | 0.63–0.64 |
| The sample settled: 50% | 0.88–1.05 | 2.00–2.08 | 1.29–1.51 | 2.13–2.16 | 0.65–0.71 | 0.70 |
| 90% | 1.75–1.89 | 2.42–3.22 | 1.82–2.82 | 2.54–2.57 | 0.93–1.56 | 1.50–1.55 |
| The last | 2.5–3.9 | 3.6–3.8 | 2.6–4.0 | 3.9 | 2.2–2.6 | 2.2–2.6 |

Where a host fails only its peers, the address leaves first, and the sample has settled by about the time that the lease follows.
The one miss of `anycast` is the loss at which the epoch took 0.1 s longer, and commits 15 ms in place of 10 to 12. Why was not traced.

### At `e1bef9e9`

One run each, with the same limits. No connection ended, and no payment waited 10 s.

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

Builds shortly before that one ran [`anycast`](anycast.md#measurements), [`stuck-address`](stuck-address.md#measurements), [`grey`](one-judge.md#results), [`many-wallets`](probing-peers.md#at-full-size),
and [`hot-peers`, `long-holds` and `probe-storm`](lines-for-room.md). [`busy`](overload-cost.md#busytoml) ran later.

## In turn with 0.8.0

Three runs each, by the worst fault of a run. These files have no control run, so their p99 over payments is [too high](wait-over-payments.md).

| `zones` | 0.8.0 | Now |
|---|---|---|
| Channels at p50, limit 1.7 | 1.62, 1.60, 1.59 | 1.42, 1.41, 1.49 |
| At p99, limit 3 | 2.75, 2.54, 2.59 | 2.45, 2.47, 2.59 |
| Payments at p50 | 1.44, 1.43, 1.43 | 1.27, 1.26, 1.32 |
| At p99 | 6.79, 4.53, 3.60 | 3.10, 3.14, 3.29 |
| First forward | 1.75, 1.67, 1.71 | 1.53, 1.51, 1.66 |
| Connections ended | 41, 24, 29 | 0 |
| Payments over 10 s | 23, 4, 8 | 0 |
| Through the node away from the faults, at p50, in ms; the aim is at most 1 more | 11.9, 11.8, 11.8 | 12.0, **13.9, 14.5** |
| At p99, in ms | 407, 403, 409 | 403, 396, 403 |
| The active's CPU for an attempt, in ms | 4.58, 4.49, 4.54 | 4.32, 4.40, 4.48 |
| An instance's peak memory, in MB | 253, 234, 232 | 215, 199, 204 |
| Bytes of log for an attempt | 5,786, 5,757, 5,758 | 8,075, 8,106, 8,133 |

All six passed. In now's second and third runs, the second loss moved no address, and added 0.42 to 0.43 / 1.25 to 1.27 to the channels. So there the packets had passed a standby's relay,
which probably explains the 2 ms more through the node.

The same comparison for `e1bef9e9`:

| | 0.8.0 | `e1bef9e9` |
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

`zones` passed in all six runs. Streams cost 41% more log, where the aim was half, and then about 45 MB.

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
