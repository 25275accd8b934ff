# Where the time goes

The main job is to forward payments while a host is lost. These are its figures for 0.8.0 (`a3ba462d`), and for the first build
that [logs its streams](logged-streams.md) (`2a16b3bb`, "streams" below). Times are in seconds.

## Method

One machine of 32 AMD EPYC cores held the lab and all three hosts, so nothing here was measured on separate machines. Two runs went
side by side, each on 16 cores, and the two builds swapped halves. They did not run in turn. `busy`, `many-wallets` and `probe-storm`
had all 32. A run was `picket-lab run workloads/NAME.toml --picket PROGRAM --report FILE`, at full size.

**Each figure is of a single run, unless several are listed.** No safety check found anything in any run.

The machine was virtual. Its host withheld 41% of its time during `pauses`, and 34% during one pair of `crashes`; those are
[set apart](#disturbed-runs). It withheld 9% during `grey` and 0.8.0's `lossy`, 5% during `stuck-address`, the other `lossy` and the first
`zones`, 2% during `busy`, and under 1% otherwise.

## The main job

`exchanges.toml`: 3,810 channels and 400 payments a second, 80% of them on eight peers. The active's host loses power, twice in a run.
The address moves 1 s after it is requested.

| What a loss adds to a payment | p50 | p99 | Connections ended | Payments on those |
|---|---|---|---|---|
| **The limit** | **1.06** | **1.7** | 0 | |
| 0.8.0, four losses | 1.32, 1.45, 1.47, 9.73 | 20.9, 23.3, 27.7, 28.8 | 9 to 17 of 3,208 | 58 to 82% |
| Streams, two losses | 1.30, 1.66 | 1.97, 3.07 | 0, and **60** | 0 and 1% |
| Streams at `d6f16634`, two losses | 1.36, 1.46 | 2.00, 2.17 | 0 | |

The limit is arithmetic: the move, 0.01 to notice and commit, and the payer's round trips to be heard and to send again from a slow start.

| Phase, done after the fault | 0.8.0: 50% | 90% | Last | Streams: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Epoch committed | | | 0.25 | | | 0.25 |
| Sockets restored† | | | | 0.28–0.29 | 0.28–0.29 | 0.28–0.29 |
| Address requested | | | 0.27–0.30 | | | 0.27–0.29 |
| Address moved | | | 1.32–1.35 | | | 1.32–1.33 |
| Peers probed† | | | | 1.35–1.36 | 1.37–1.38 | 1.37–1.38 |
| Peers heard† | | | | 1.46–1.48 | 1.76–1.79 | 2.05 |
| A sampled payment locked in | 1.70–1.72 | 1.81–1.88 | 21–29 | 1.72–2.01 | 1.92–2.37 | 3.2–8.2 |
| Forwarded | 1.75–1.76 | 1.88–2.23 | 21–29 | 1.78–2.10 | 1.97–2.54 | 3.2–10.4 |
| Settled | 2.03–2.04 | 2.92–3.03 | 21–29 | 2.07–2.47 | 3.00–3.20 | 3.9–11.5 |
| Ended connections replaced | 1.45–2.66 | 1.7 to over 30 | 20 to over 30 | 7.8 | 7.8 | 10.1 |

† From the node's log. 0.8.0 does not log these.

The next table has the whole wait of the payments that a loss caught, less their holds, for the two losses of one run of each build.

| | No fault | 0.8.0 | Streams |
|---|---|---|---|
| **The quickest 90%, mean** | **0.40** | **2.62, 6.99** | **2.06, 1.65** |
| Waiting for the epoch | | 3%, 1% | 4%, 4% |
| Waiting for the address | | 29%, 12% | 37%, 47% |
| Waiting for a new connection | | 28%, 73% | 0 |
| Waiting at the payer, for its turn or a slot | 4% | 5%, 1% | 9%, 5% |
| Rounds with the two peers, on the wire and at those peers | 93% | 33%, 12% | 46%, 42% |
| In the node: computing, commits and limits | 3% | 2%, 1% | 3%, 2% |
| **The slowest 1%, mean** | **2.91** | **21.4, 29.4** | **7.97, 4.39** |
| Of that, waiting for a new connection | | 88%, 91% | 3%, 0 |
| **The active's 16 cores,** until 90% of the sample had settled | | | |
| Computing | 10% | 8% | 10% |
| In the kernel, which has all its sending | 3% | 3% | 3% |
| Idle | 87% | 89% | 87% |
| One commit, in ms, with a sync of 3 and a round trip of 2 | 8.7 | 9.5, 10.1 | 10.2, 11.1 |

The disk has no share of its own: its time is inside the commits, and so inside the node's 1 to 3%.

**Why the last were last.** The machines mostly waited.

- In 0.8.0 they waited for others. A takeover ends the exchanges' connections, which are never at rest, and three of those cannot be
  dialled and redial within 30 s. That peer's redial is the whole tail, and in one loss also the median.
- With streams, and no connection ended, they were the far peers, 450 ms away, which need several round trips.
- In one loss, 60 peers were probed and never heard. They were back on new connections at 7.8 s. They [probably lacked gossip](bugs/stream-with-a-hole.md) that was not logged.

**What stands in the way.** All four losses with streams are within twice the limit, one of them barely. The address is requested
only after the epoch, about 0.28 s after the fault, and that is most of the gap at p50. The move itself is the network's.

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
| `anycast` | Not run: neither build has that entry | | | | | 0.5 / 1.4 |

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

## Streams beside 0.8.0

| | 0.8.0 | Streams |
|---|---|---|
| `zones`, three runs: channels at p50 | 1.78, 1.70, 1.76 | 1.81, 1.72, 1.87 |
| At p99 | 2.49, 2.60, 2.70 | 2.79, 2.62, 2.69 |
| Connections ended | 0.8%, 0.8%, 1.0% | **0** |
| Payments over 10 s | 18, 0, 8 | **0** |
| Through the node away from the faults, at p50, in ms | 14.7, 11.8, 12.8 | 15.5, 12.6, 13.9 |
| The active's CPU for an attempt, in ms | 4.97, 4.57, 4.96 | 5.01, 4.67, 5.00 |
| Bytes of log for an attempt | 5,776, 5,757, 5,780 | **11,249, 11,298, 11,277** |
| `crashes`: payments at three kills | 0.54 to 13.0 / 23 to 26 | 0.11 to 0.27 / 0.75 to 1.19 |
| At two handovers | 4.4 and 10.0 / 9.5 and 11.4 | 0.05 and 0.06 / 0.54 and 0.57 |
| Connections ended; payments over 10 s | 0.5%; 3,829 | 0; 0 |
| `lossy`: payments at the host's loss | 1.25 / 5.14 | 1.54 / 3.03 |
| At the kill | 0.22 / 3.60 | 0.29 / 1.21 |
| Connections ended; payments over 10 s | 1.4%; 16 | 0; 0 |

Streams remove the tail. They nearly double the log, where the aim was half as much again, and in most losses the median channel waits
about 0.1 s longer. No run of streams passed all of its file's limits: `zones`, `exchanges` and `lossy` miss at p50, and `crashes` misses at its kills,
whose epoch commits only 0.20 to 0.24 s after the process dies.

## Disturbed runs

Their times say nothing, but their counts show what a starved machine does.

| File | 0.8.0 | Streams |
|---|---|---|
| `pauses`, which the lab called invalid | The three pauses ended 14, 10 and 920 connections | None ended |
| `crashes` | Up to 46 ended at a kill | 12 ended at one kill, and 1 at a handover |

`pauses` was invalid for the machine and not for the lab: a later run of the same file and build was valid.

No payment failed. The lab did not call those runs of `crashes` invalid: it starts payments on time, and so does not notice every theft of the
hosts' time. A slow control run flatters: in `pauses` it made the median read 0.
