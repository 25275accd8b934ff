# Release timings

The runs behind [Performance](../docs/performance.md), and the figures of earlier builds.

## 0.9.0

Three fresh virtual machines with 32 AMD EPYC cores ran two workloads at a time, on 16 cores each. 0.8.0 (`a3ba462d`) and the new build took turns, under the new lab, through
`experiments/release/run.py`. Nothing was run again. Semicolons part the three runs, each by its worst fault, and waits are p50 / p99 in seconds. No safety check found anything.

| Build | Workloads | Time withheld in the third round: 0.8.0; 0.9.0. The others lost under 1% |
|---|---|---|
| `1cd7d801` | `exchanges` and `lossy`, beside `pauses` and `crashes` | 22%; 11% |
| `9ba8f99e` | `busy` and `many-wallets`, beside `long-holds`, `hot-peers` and `rate:2000` | 27%; 8% |
| `683d27e3`, the release's code | `internet`, beside `zones-proxy` | Under 1% |

After the first two builds came changes to the wallet, the API, the metrics and the format's gates. None was meant to change the speed of a forward, and none was timed by itself.

| Workload | Build | Payments | Channels | Connections ended | Payments over 10 s | Through the node, p50, ms | CPU, ms |
|---|---|---|---|---|---|---|---|
| `exchanges` | 0.8.0 | 4.30 / 30.7; 1.58 / 26.5; 10.2 / 31.4 | 1.64 / 6.30; 1.62 / 26.4; 1.85 / 30.8 | 22; 13; 20 | 3,993; 3,962; 5,674 | 15.6; 15.5; 39.3 | 4.75; 4.79; 5.46 |
| | 0.9.0 | 1.23 / 2.07; 1.18 / 2.10; 1.42 / 2.27 | 1.51 / 2.31; 1.51 / 2.26; 1.83 / 2.44 | 0 | 0 | 17.0; 17.2; 29.4 | 4.55; 4.54; 5.16 |
| `lossy` | 0.8.0 | 1.43 / 4.35; 1.42 / 4.15; 1.29 / 15.6 | 1.61 / 2.83; 1.60 / 3.00; 1.63 / 3.44 | 54; 43; 79 | 12; 9; 43 | 13.1; 12.7; 21.1 | 4.59; 4.47; 5.38 |
| | 0.9.0 | 1.30 / 2.88; 1.32 / 2.94; 1.32 / 3.98 | 1.50 / 2.66; 1.49 / 2.76; 1.49 / 4.21 | 0 | 0 | 15.1; 14.5; 13.3 | 4.61; 4.52; 4.32 |
| `pauses` | 0.8.0 | 15.1 / 27.4; 32.0 / 60.6; 29.0 / 61.2 | 1.61 / 15.5; 1.70 / 26.9; 1.80 / 16.2 | 19; 69; 38 | 5,831; 8,917; 9,798 | 16.2; 18.3; 40.6 | 4.77; 4.88; 5.70 |
| | 0.9.0 | 0.44 / 1.36; 1.14 / 2.00; 1.40 / 2.10 | 0.85 / 1.39; 1.49 / 2.30; 1.70 / 2.30 | 0 | 0 | 16.9; 16.3; 29.2 | 4.66; 4.59; 5.27 |
| `crashes` | 0.8.0 | 9.44 / 25.3; 14.0 / 28.7; 19.7 / 36.7 | 0.43 / 1.67; 0.52 / 7.84; 0.69 / 3.81 | 20; 16; 73 | 1,440; 5,727; 5,323 | 14.6; 13.8; 21.9 | 4.83; 4.68; 5.73 |
| | 0.9.0 | 0.08 / 0.81; 0.06 / 0.74; 0.05 / 0.70 | 0.24 / 0.93; 0.26 / 0.82; 0.24 / 0.89 | 0 | 0 | 14.9; 14.8; 14.0 | 4.84; 4.78; 4.56 |
| `busy` | 0.8.0 | 1.18 / 32.5; 1.49 / 34.8; 31.4 / endless | 2.23 / 6.52; 2.60 / 4.95; 31.2 / 92.5 | 254; 375; 2,707 | 1,020; 1,182; 140,700 | 74; 91; 171 | 2.61; 2.70; 1.32 |
| | 0.9.0 | 2.07 / 8.76; 1.90 / 8.38; 16.6 / endless | 2.72 / 4.62; 2.32 / 3.63; 12.7 / 43.2 | 0 | 138; 189; 85,284 | 94; 77; 253 | 2.65; 2.54; 1.36 |
| `many-wallets` | 0.8.0 | 4.19 / 17.2; 3.56 / 29.2; 4.90 / 34.9 | 4.40 / 7.46; 3.82 / 6.63; 5.17 / 16.1 | 82; 75; 101 | 64; 117; 140 | 11.8; 11.7; 19.9 | 6.26; 5.94; 6.83 |
| | 0.9.0 | 2.60 / 3.36; 2.66 / 3.40; 2.63 / 3.49 | 2.97 / 3.37; 3.01 / 3.40; 3.04 / 3.46 | 0; 1; 0 | 0 | 13.1; 12.6; 13.7 | 6.11; 5.83; 6.17 |
| `zones-proxy` | 0.8.0 | 0.28 / 2.11; 0.24 / 25.0; 0.26 / 1.65 | 0.52 / 1.44; 0.49 / 1.22; 0.51 / 0.97 | 20; 33; 29 | 5; 20; 9 | 14.6; 14.5; 14.8 | 4.73; 4.63; 4.87 |
| | 0.9.0 | 0.20 / 1.15; 0.25 / 1.40; 0.26 / 1.23 | 0.43 / 0.98; 0.45 / 1.08; 0.52 / 0.92 | 0 | 0 | 15.4; 15.2; 15.3 | 4.80; 4.86; 4.76 |
| `internet` | 0.8.0 | 0.16 / 2.32; 0.19 / 2.28; 0.20 / 3.04 | 0.38 / 1.18; 0.38 / 1.19; 0.40 / 1.18 | 14; 11; 23 | 2; 0; 9 | 5.2; 4.8; 5.4 | 3.95; 3.87; 4.08 |
| | 0.9.0 | 0.27 / 2.30; 0.29 / 2.72; 0.27 / 1.99 | 0.44 / 1.27; 0.50 / 1.40; 0.45 / 1.45 | 0 | 0 | 6.0; 5.9; 5.8 | 4.39; 4.46; 4.38 |

`many-wallets`, `zones-proxy` and `internet` have no control run, so their p99 over payments is too high by 1 to 3 s. The node failed payments only in the third runs of `busy`: 56,426 on 0.8.0, in a run that the lab
called invalid, and 23,068 on 0.9.0.

| Through the node at p99, ms; refused | 0.8.0 | 0.9.0 |
|---|---|---|
| `hot-peers` | 2,742; 2,733; 3,212. None | 114; 115; 128. None |
| `long-holds` | 2,012; 2,051; 6,932. 133; 126; 0 | 425; 428; 454. 92; 93; 91 |
| `rate:2000` | 195; 186; 3,423. None | 188; 183; 182. None |

- **`busy` has no slack on 16 cores.** On 32 it had 1.47 / 5.86. Its third run lost 8% of the machine's time over all, probably most of it during this file, and collapsed. The collapse was not traced, and nor were the payments over 10 s in the other two.
- **The floating address pays for its streams.** Its first forward takes 0.56 to 0.57 s against 0.47 to 0.48, and its CPU is a tenth higher. Its packets now pass the tunnel, which is the likely cause.
- **The first run of `pauses` passed** with a first forward after 0.9 s, so no pause there can have moved the address.
- **One connection ended** in the second run of `many-wallets`. Why was not traced.
- An earlier single run of `rate:2000` had a p99 of 0.93 s, and 1.5 s on 0.8.0. That did not come back on a quiet machine.

## 0.8.0

### `5ea84d14` against 0.7.0 (`fa78207d`), in turn

A fresh virtual machine with 32 AMD EPYC cores ran nothing else. Each build ran with its own lab, and nothing was run again. Every run passed, and the node failed no payment.
Semicolons part the three runs, each by its worse fault. Other tenants took most CPU time in the third run of each (5 and 10 s).

| | 0.7.0 | `5ea84d14` |
|---|---|---|
| `zones`: added wait, p50, s | 1.58; 1.57; 1.61 | 1.55; 1.69; 1.65 |
| p99, s | 2.71; 2.51; 2.71 | 2.75; 2.69; 2.62 |
| Connections ended, % | 1.4; 0.9; 1.2 | 1.6; 1.4; 0.8 |
| Memory, MB | 227; 224; 231 | 231; 235; 237 |
| `peak`: through the node, p50, ms | 2.81; 2.53; 3.29 | 2.82; 2.77; 3.28 |
| p99, ms | 13.5; 11.5; 13.4 | 12.2; 11.8; 13.0 |
| Memory, MB | 210; 209; 203 | 210; 210; 214 |

The fixes cost about 3% more memory. In `zones`, two runs had a p50 above all of 0.7.0's, and one of them was within 0.01 s of its target.

## 0.7.0

Two fresh virtual machines with 32 AMD EPYC cores ran nothing else. Each build ran with its own lab, through `experiments/release/run.py`, but for the rates, where
`experiments/rate/run.py` drove both nodes with the newer lab. Nothing was run again for a better figure. Semicolons part the three runs, and commas the faults of one. Times are in seconds.
No run failed a safety check, and the node failed payments only where a table says so. Other tenants took CPU time, most of all in the first run of `b1c9916` (57 s) and the second of `94ade67` (98 s).

### `b1c9916` against 0.6.0 (`56e81b1`), in turn

Both files lift the limits on channels. Each had the whole machine, and every run passed.

| | 0.6.0 | `b1c9916` |
|---|---|---|
| `internet`: first forward | 0.47, 0.41, 0.38; 0.47, 0.45, 0.30; 0.43, 0.43, 0.28 | 0.48, 0.46, 0.31; 0.44, 0.45, 0.30; 0.46, 0.48, 0.36 |
| Added wait, p50 | 0.38, 0.36, 0.24; 0.38, 0.36, 0.22; 0.37, 0.35, 0.22 | 0.38, 0.36, 0.22; 0.38, 0.36, 0.23; 0.37, 0.36, 0.23 |
| p99 | 1.23, 1.24, 1.13; 1.14, 1.15, 1.08; 1.23, 1.20, 1.11 | 1.21, 1.36, 1.10; 0.98, 1.28, 1.11; 1.12, 1.16, 1.04 |
| Through the node, p50, ms | 4.4; 3.9; 4.1 | 4.6; 4.9; 4.6 |
| The active's CPU an attempt, ms | 3.78; 3.63; 3.62 | 4.00; 4.14; 3.98 |
| Memory, MB | 183; 174; 171 | **356; 354; 351** |
| `peak`: through the node, p50, ms | 2.60; 2.31; 2.34 | 2.42; 2.74; 2.40 |
| p99, ms | 11.5; 11.3; 11.2 | 11.2; 11.0; 11.3 |
| The active's CPU an attempt, ms | 3.80; 3.33; 3.56 | 3.73; 3.91; 3.72 |
| Memory, MB | 181; 178; 180 | 206; 205; 203 |

Takeovers are as they were, and memory is worse. After [a fix](bugs/memory-after-a-load.md), one run of `internet` at `94ade67`, on 16 cores, took 236 MB. Its first forwards took 0.51, 0.41 and 0.38,
and its added waits 0.39, 0.37 and 0.26 at p50 and 1.15, 1.16 and 1.20 at p99. What is left over 0.6.0 was not traced.

Rates and overload have two cores a host, and ran two at a time on 16 cores each. The hot channel and `capacity` had the machine. 0.6.0's limits are lifted, since it cannot name the wallet for a peak.

| Build | Offered a second | Completed | p99, ms | Refused | 99% of channels after a crash |
|---|---|---|---|---|---|
| 0.6.0 | 1,000 | 990; 989; 981 | 290; 180; 382 | 0 | |
| | 1,200 | 1,138; 1,184; 1,063 | 527; 217; 1,126 | 0 | |
| | 4,000 into one channel | 1,208; 1,208; 1,207 | 26,230; 26,220; 26,220 | 0 | |
| `b1c9916` | 2,000 | 1,873; 1,955; 1,977 | **435**; 244; 193 | 0 | |
| | 2,400 | 2,191; 2,265; 2,273 | **1,344; 1,317; 712** | 287; 0; 0 | |
| | 4,000 into one channel, limits lifted | 3,659; 3,908; 3,860 | 481; 415; 318 | 0 | |
| | `capacity`, shipped limits | **4,469; 4,876; 4,884** | **4,484; 1,017; 964** | **7,936**; 0; 0 | |
| | 4,000 | **1,717; 1,790; 1,705** | 2,108; 2,147; 2,112 | 72,050; 68,980; 75,080 | **38.9; 40.7; 42.9** |
| | 10,000, all invalid | **368; 393; 318** | 4,092; 3,336; 3,335 | 197,200; 204,900; 199,600 | **81.5; 81.0; 83.6** |

No rate that was tried held 250 ms in three runs of three, on either build, so the ratio of the highest rates is not known. 2,000 over 1,200 is 1.7. At 10,000 the lab started 11 to 16% of its payments late.
With the machine to itself, [overload does much better](overload-window.md).

### `94ade67` against the baseline (`3e76d9a`), in turn

`host-loss` had the whole machine. Each build passed its own file, whose limits are looser in the baseline. The baseline's lab measures no added wait.

| | Baseline | `94ade67` |
|---|---|---|
| First forward | 0.78, 0.73, 0.75; 0.79, 0.73, 0.79; 0.79, 0.84, 0.85 | 0.32, 0.35, 0.33; 0.32, 0.33, 0.33; 0.33, 0.33, 0.32 |
| 99% of channels, less their allowance | 0.85, 0.82, 0.86; 0.86, 0.81, 0.87; 0.89, 0.92, 1.00 | 0.49, 0.51, 0.51; 0.49, 0.50, 0.51; 0.52, 0.53, 0.53 |
| Added wait, p50 | | 0.49, 0.47, 0.51; 0.49, 0.46, 0.51; 0.51, 0.50, 0.53 |
| p99 | | 7.9, 7.8, 7.7; 7.8, 7.7, 7.7; 7.9, 7.7, 7.6 |
| Through the node, p50 / p99, ms | 5.2 / 24; 5.7 / 23; 6.0 / 25 | 3.1 / 12; 3.2 / 13; 3.5 / 13 |
| Memory, MB | 231; 213; 209 | 207; 199; 201 |

### `94ade67` in zones, on the shipped limits

The first two had the whole machine. The rest ran two at a time, on 16 cores each. There was time for one run of the last two.

| Workload | Added wait, p50 | p99 | Connections ended, % | Memory, MB |
|---|---|---|---|---|
| `zones` | 1.55, 1.59; 1.54, 1.55; 1.52, 1.60 | 2.70, 2.37; 2.72, 2.48; 2.69, 2.44 | 1.0; 0.9; 1.2 | 221; 219; 237 |
| `zones-slow-move`, which **failed twice** | **9.09**; 8.99; **9.04** | 10.74; 10.69; 10.71 | 1.6; 0.7; 0.9 | 212; 211; 215 |
| `zones-no-move` | 0, 0.26, 0.50; 0.02, 0.34, 0.44; 0.01, 0.29, 0.47 | 0.34, 0.78, 1.30; 0.55, 0.95, 1.46; 0.57, 0.80, 1.44 | 0.5; 0.7; 0.6 | 285; 245; 324 |
| `zones-entry-loss` | 0.30, 1.57; 0.27, 1.61; 0.27, 1.54 | 1.02, 2.78; 1.02, 2.45; 1.07, 2.43 | 0 | 329; 298; 248 |
| `zones-proxy` | 0.39, 0.25, 0.53; 0.36, 0.24, 0.55; 0.33, 0.25, 0.52 | 0.87, 0.57, 2.32; 0.87, 0.59, 1.74; 0.81, 0.56, 1.94 | 2.3; 1.6; 1.4 | 227; 228; 231 |
| `two-at-once` | 1.60, 1.60; 1.57, 1.59; 1.58, 1.60 | 2.58, 2.45; 2.57, 2.25; 2.45, 2.47 | 1.0; 1.0; 0.8 | 275; 250; 290 |
| `rush` | 0.64; 0.75; 0.72 | 1.08; 1.22; 1.25 | 3.6; 2.5; 3.8 | 276; 250; 267 |
| `zones-proxy-loss`, which **failed** | 2.05, 1.86; where neither end entered there, 0.32 | 46, 52 | **49** (40) | 217 |
| `zones-own-loss` | 11.8, 0.43; where neither end entered there, 0.40 | 68, 41 | 67 | 284 |

`two-at-once`'s first forward took at most 1.74, 1.73 and 1.72 s. `rush` took 115, 121 and 120 ms through the node at p99. In `zones-proxy`, `protected_after_s` was 28.5, 23.2 and 1.8.
That file does not limit it, and the first two were not traced.

The proxy's 49% is of the workload's second fault, which was added after the limit of 40% had been set. The first lost host's peers reconnect through the other two and stay there,
so each then has a third and a sixth. At three tenths of the size the first loss ended 343 of 975 connections, and the second 49.1% of those then open. The second alone ended 33.2%, at a tenth.
So the workload cannot pass as it stands. The node could even out the entries only by ending healthy connections.

### Age

One run of 30 million attempts, at `94ade67`: a start in 1.47 s, a blank machine in 0.64, a cheat's HTLCs in 0.11, a channel's day in 0.13, 98 MB, and an export in **5.6**.
Its copy took 11.0 s, at 77% of the links, and lifted the p99 from 11 to 14 ms. The time ran out while the history of 300 million was being built, before `aged.toml`.

Shortly before, `aged.toml` with a tenth of its history took 275 to 278 MB in five runs on 16 busy cores. **One missed its limits on the added wait and on a host's return.**
The page has [later runs at full size](history-copies.md#at-300-million).

## Before 0.7.0 was finished

"Now" below means a build between 0.6.0 and 0.7.0. Bold marks a missed target.

[The first table](#060-against-050) is of 0.6.0, and [routed zones](#routed-zones) are later. The rest have not been measured again, and are the figures of `b601c41`, from one run of each part of `make bench`. The node of 0.5.0 differs from it by two fixes: to receiving payments, and to resuming sessions after a freeze.
[The lab](../docs/internals/lab.md) measures from outside the node, with the shipped configuration. **Bold marks a missed target.**

One virtual machine with 32 AMD EPYC cores (family 25) ran all three hosts, the peers and the chain, and nothing else.
It shares its processors with other machines, so times vary. Unless stated, a figure is from one run, with 4,000 channels
and 400 payments a second, and times are in seconds. In every run each safety count was 0, and the node failed no payment.
The journal has [every run](benchmarks-0.5.0.md). To repeat one, run `make build` and then
`target/release/picket-lab run workloads/NAME.toml`.

Earlier builds are 0.4.0 (`4f661ef`), 0.3.0 (`8553eed`) and the baseline (`3e76d9a`). † marks a figure from
[the runs for 0.4.0](benchmarks-0.4.0.md), which had other machines of this kind, and builds just before that release.

### 0.6.0 against 0.5.0

Three runs each in turn, of `6711597` and `d0b6213`, each with its own lab. The released node differs from the latter by three fixes to doubt and snapshots.
The machine was of the same kind, and its processors were contended, most of all in the second run of 0.6.0.

| Workload | Measure | Target | 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| `host-loss.toml` | First forward, median of nine faults | | 0.32 | 0.37 |
| | Each run's worst | 0.35 | **0.41; 0.42; 0.42** | **0.45; 0.86; 0.37** |
| | 99% of channels, median of nine | | 0.52 | 0.53 |
| | Each run's worst | 0.6 | **0.61; 0.68; 0.67** | **0.61; 1.41**; 0.53 |
| `peak.toml` | Through the node, p50, ms | 5 | 2.5; 3.7; 2.7 | 3.3; 2.8; 2.4 |
| | Through the node, p99, ms | 25 | 10.9; 16.8; 17.4 | 17.3; 13.2; 11.6 |
| | The active's CPU an attempt, ms | | 3.5; 3.8; 3.7 | 4.1; 3.8; 3.5 |
| | Memory, MB | 250 | 147; 151; 148 | 175; 174; 172 |

### Routed zones

`picket-lab bench all zones` runs these, on the shipped limits, with hosts 2 ms apart and the peers of [`internet.toml`](#takeovers-at-real-round-trips).
Cells are the added wait with no allowance, in three runs. The slow move ran alone, and the rest up to three at a time on the one machine.

| Workload | Fault | Target | p50 | p99 | Most connections ended, of 3,250 |
|---|---|---|---|---|---|
| `zones` | The active's zone, a move of 1 s; the worse of two | 1.7 / 3 | 1.61; 1.58; 1.63 | 2.60; 2.75; 2.65 | 39 |
| `zones-slow-move` | The same, a move of 8 s | 9 / 11 | 8.95; 8.96; 8.99 | 10.65; 10.75; 10.65 | 35 |
| `zones-no-move` | A standby's zone | 0.7 / 2 | 0; 0; 0 | 0.55; 0.57; 0.33 | 0 |
| | A handover | 0.7 / 2 | 0.32; 0.31; 0.34 | 0.81; 0.78; 0.88 | 1 |
| | A crash | 0.7 / 2 | 0.52; 0.55; 0.49 | 1.59; 1.85; 1.57 | 35 |
| `zones-entry-loss` | The standby at which packets enter, a move of 1 s | 1.7 / 3 | 1.50; 1.52; 1.53 | 2.53; 2.78; 2.82 | 0 |
| `zones-proxy` | A crash | 1 / 2.5 | 0.27; 0.29; 0.37 | 0.93; 1.22; 1.05 | 32 |
| | A handover | 1 / 2.5 | 0.25; 0.23; 0.29 | 0.54; 0.59; 0.61 | 1 |
| | The active's host pauses for 0.5 s | 1 / 2.5 | 0.53; 0.53; 0.52 | 0.95; 0.99; 1.18 | 37 |
| `zones-proxy-loss` | The active's zone; neither end entered there | 1.5 | 0.36; 0.37; 0.34 | 0.75; 1.17; 1.05 | 1,115 in all |
| | The other payments | | 2.4; 2.3; 2.3 | 58; 57; 44 | |
| `zones-own-loss` | The active's zone; neither end entered there | 1.5 | 0.47; 0.63; 0.50 | 2.42; 2.19; 0.76 | 2,393 in all |
| | The other payments | | 11.7; 11.7; 11.5 | 68; 69; 70 | |
| `internet`, on one segment | The worst of its three | 0.4 / 1.4 | 0.39; **0.50**; 0.39 | 1.07; 1.23; 1.09 | 14 |

- Losing a standby's zone behind a proxy, or at the hosts' own addresses, added at most 0.06 s at p50 where neither end entered there. The others took up to 23 s at p50 and 61 s at p99.
- At their own addresses, most peers had entered at the active's host, which answers first, so only 5 to 25 of 300 samples had no end there. A peer that refuses a second connection waited until that host returned, after 10 s.
- A move of 8 s after the loss of a standby added **10.0 s** at p50 and **12.1 to 12.7 s** at p99, in three runs at three tenths of the size on an overloaded machine.

### Takeovers at real round trips

`internet.toml` has a floating address, and peers 30 to 450 ms away, of which many refuse a second connection and over a fifth
cannot be dialled. The *added wait* is how much longer a payment offered at the fault takes than it did on the same channel
before, over a sample of all channels, with no allowance. A range is of three runs.

| Fault | Build | First forward | Added wait, p50 | p99 | Slowest channel | Connections ended, of 3,250 |
|---|---|---|---|---|---|---|
| | Target | 0.6 | 0.7 | 2.0 | | |
| Host loses power | 0.5.0 | 0.44 | 0.37 | 1.20 | 1.5 | 16 |
| | 0.4.0 † | 0.55 to 0.56 | 0.46 to 0.49 | 1.44 to 1.54 | 1.6 to 2.4 | 6 to 12 |
| | 0.3.0 † | **0.87 to 0.93** | **1.17 to 1.21** | **54 to 59** | 59 to 102 | 3,250 |
| Instance crashes | 0.5.0 | 0.47 | 0.36 | 1.30 | 37 | 10 |
| | 0.4.0 † | 0.40 to 0.46 | 0.37 | 1.15 to 1.36 | 49 to 59 | 8 to 10 |
| | 0.3.0 † | 0.49 to 0.53 | **0.76 to 0.82** | **48 to 51** | 57 to 71 | 2,802 to 2,839 |
| Planned handover | 0.5.0 | 0.30 | 0.23 | 1.37 | 15 | 0 |
| | 0.4.0 † | 0.30 to 0.36 | 0.16 to 0.20 | 1.17 to 1.24 | 1.8 to 23 | 0 to 1 |
| | 0.3.0 † | 0.36 to 0.41 | 0.68 to **0.703** | **not back by the end** | | 3,050 to 3,068 |

### Takeovers with near peers

`host-loss.toml` has peers 2 to 60 ms away and no floating address, so every peer reconnects. "99% of channels" leaves out
each peer's [allowance](../docs/internals/lab.md#expect). Each run has three host losses, and figures are median / worst.

| Build | Runs | First forward | 99% of channels | Added wait, p50 | p99 |
|---|---|---|---|---|---|
| Target | | 0.35 | 0.6 | | |
| 0.5.0 | Three, which passed | 0.31 / 0.32 | 0.51 / 0.52 | 0.50 / 0.54 | 7.7 / 7.9 |
| 0.4.0 | Three, in turn with those | **0.43 / 0.44** | **0.62 / 0.69** | 0.59 / 0.61 | 7.7 / 8.1 |
| 0.5.0 | One in `make bench`, which **failed** | 0.32 / **0.41** | 0.51 / **0.67** | 0.51 / 0.59 | 7.7 / 7.9 |

About one host loss in ten takes 0.1 s longer, probably because a late renewal has [lengthened the lease](short-leases.md#the-lease-at-200-ms).

`picket-lab bench takeovers` makes 20 takeovers of each kind with those peers, two series at a time on 16 cores each.
The earlier builds' series ran the same way, on other machines of this kind.

| Fault | Floating address | First forward | 99% of channels | Added wait, p99 | 0.3.0: first forward; 99% | Baseline |
|---|---|---|---|---|---|---|
| Host loss | Yes | 0.34 / **0.44** | 0.52 / **0.69** | 0.51 / 0.74 | 0.68 / 0.76; 1.05 / 1.16 | |
| | No | 0.33 / **0.43** | **0.63 / 0.76** | 7.0 / 7.2 | 0.68 / 0.76; 1.03 / 1.15 | 0.85 / 0.90; 1.09 / 1.17 |
| Crash | Yes | 0.22 / 0.27 | 0.37 / 0.61 | 0.38 / 0.61 | 0.28 / 0.34; 0.67 / 0.76 | |
| | No | 0.18 / 0.21 | 0.49 / 0.52 | 3.2 / 3.2 | 0.19 / 0.23; 0.54 / 0.65 | 0.33 / 0.37; 0.56 / 0.65 |
| Freeze of 3 s | Yes ‡ | 0.34 / 0.43 | 0.54 / 0.94 | 3.6 / 3.9 | 0.67 / 0.70; 1.09 / 1.18 | |
| | No | 0.31 / 0.32 | 0.61 / 0.68 | 3.4 / 3.4 | 0.64 / 0.66; 1.02 / 1.08 | 0.83 / 0.88; 1.09 / 1.16 |
| Handover | Yes | 0.19 / **0.25** | 0.24 / 0.51 | 0.28 / 0.56 | 0.14 / 0.18; 0.55 / 0.72 | |
| | No | 0.13 / **0.28** | 0.37 / 0.41 | 3.2 / 3.3 | 0.15 / 0.24; 0.50 / 0.60 | |

Bold marks 0.5.0's figures over the limits of `host-loss.toml`, `crash.toml` (0.3; 0.8) and `handover.toml` (0.2; 0.7).
‡ is `7e67b45`, on a shared machine beside other work. Without [its fix](session-resumption.md#undialable-peers-after-a-freeze), 99% of channels took 4.3 / **10.8** s on the idle one.

### Other faults

After each file's worst fault, with its limit in brackets.

| Workload | First forward | 99% of channels | 0.4.0 † |
|---|---|---|---|
| `uplink.toml`: the site's uplink returns after 30 s | 0.70 (1.5) | 0.85 (5) | 0.57; 0.94 |
| `flapping-uplink.toml`: the active loses its peers for 1.4 s of every 2 | 1.70 (3) | 0.31 (7) | 1.72; 0.22 |
| `host-gone.toml`: one host is gone, and each of the others goes down in turn | 1.15 (2) | 1.48 (4) | 1.07; 1.43 |
| `slow-disks.toml`: one host is down, and both other disks sync in 400 ms | 3.46 (4) | 6.67 (7) | 3.41; 6.45 |
| `crash.toml` | 0.17 (0.3) | 0.37 (0.8) | |
| `handover.toml` | 0.16 (0.2) | 0.29 (0.7) | |
| `refusing-peers.toml`: a host loss and a freeze | 0.32 (1.2) | 0 (2) | |
| `fleet.toml`: a host loss with 50,000 channels, in 489 MB | 0.77 (1.5) | 2.09 (4) | |
| `backlog.toml`, with `--node-cores 4` | 2.4 (10) | 6.7 (10) | 2.12; 7.5 |
| `freeze-even.toml`, the same | 6.2 (10) | 9.2 (10) | |
| `freeze-16000.toml`, the same | 5.2 (10) | **7.0** (10; the target is 5) | |

### With 250,000 channels

These are single runs of a workload like `fleet.toml`, with 250,000 channels, 15,000 peers, a floating address and 400 payments a second. The three hosts and the peers shared 16 busy cores of an AMD EPYC.

| Measure | Target | Measured |
|---|---|---|
| A host's loss: first forward, s | 0.6 | **0.8 to 1.1** |
| All three instances are killed for a second: 99% of channels, s | 5 | **8.9** |
| Memory of a standby; of the active at its peak, MB | 1,200 | 1,150; **2,040** |

### Distant hosts

Through the node at p50, in ms, with the builds run in turn on 16 cores of a busy AMD EPYC. The second row is `picket-lab run workloads/nearby.toml`, the first is that with `rtt_ms = 35` and no `sync_ms`, and the third is `regions.toml`.

| Hosts | 0.6.0 | Now | Target |
|---|---|---|---|
| 35 ms apart | 71.5; 81.0; 70.7 | 39.1; 40.1; 40.8 | 0.6 times |
| 2 ms apart, with syncs of 3 ms | 10.5; 11.0; 11.0 | **9.9; 9.7; 10.0** | 0.7 times |
| 35 ms apart, on the shipped limits, with two host losses | | 41.7; **45.5**; 41.9 | 45 |

This needs format level 2, at which [writes overlap](../docs/internals/log-and-lease.md#appending). At 35 ms that costs the active about a third more CPU.

### With arbiters

`picket-lab run workloads/two-at-once.toml` cuts the power of two hosts, and later of the active's host and an arbiter, where the address takes 1 s to move. In three runs on
32 cores of an AMD EPYC, the first forward came within 1.75 s, and 99% of channels waited at most 2.7 s longer than usual.

With no fault, arbiters add 0.4 ms to the median 13.8 ms through the node. Two that are 80 ms away, and take 400 ms to sync, add 0.8 ms.

### Age

`picket-lab bench age --attempts 36000000 --closed-channels 60000` starts a cluster with a day of history, 2.5 GB. It takes that out of the page cache before each
measurement, and checks the answers. This is the largest size of one run, on a machine that was **overloaded by other work**. The journal has [the other runs](history-copies.md#later-runs), up to 120 million attempts.
There are no figures for 300 million.

| Measure | Target | Figure |
|---|---|---|
| From a start to `/health/standby`; then the first `FeeReport` | 3 | 0.83; 0.05 |
| A blank machine votes and can take over | 30 | 0.75 |
| Finding a cheat's HTLCs | 1 | 0.04 |
| One channel's 21,000 forwards of the last day | 0.5 | 0.26 |
| The active's whole memory after that, MB | 50 for history | 104 |
| Exporting the day's 19 million forwards | 4.9 | **12.1** |
| The copy's share of two links of 1 Gbit/s, % | 70 | **40** |
| Through the node, p99, before and during the copy, ms | Half more | 22; **35** |

`aged.toml`, with a tenth of its history and on the same machine, **failed**: the outage's p99 was **3.03 s** (3), and a host that started again took **354 MB** (300).

### Waits and cost

`peak.toml` has no fault. With `--beside graph`, the node also synced 15,000 nodes and 50,000 channels in 19 s, and paid 93 rebalances.

| Measure | Target | 0.5.0 | Beside the graph | 0.4.0 †, three runs | 0.3.0 †, two runs |
|---|---|---|---|---|---|
| Through the node, p50, ms | 5 | 2.4 | 2.5 | 2.4 to 3.3 | 3.9; **8.3** |
| Through the node, p99, ms | 25 | 10.7 | 11.2 | 10.6 to 13.7 | 16.6; **35** |
| Memory, MB | 250 | 147 | 229 | 143 to 144 | 121 |
| The store's size, MB | | 44 | 45 | 43 | 58; 53 |
| The active's CPU an attempt, ms | | 3.3 | 5.7 | 3.2 to 3.9 | 3.4; 4.5 |
| Times the CPU of its curve operations alone | 1.25 | **2.21** | **2.28** | **2.09 to 2.25** | **2.27; 2.54** |
| Records stored an attempt, KB | 3 | **3.04** | **3.09** | **3.03** | **3.03** |

- With the far peers of `internet.toml`, a payment takes 4.5 ms at p50 and 351 ms at p99, mostly waiting for the next peer's
  revocation. The node's own part is 19 ms at p99, against a target of 25 (0.4.0 †: **44 to 46**).
  With [holds of up to a minute](own-waits.md#with-long-holds-it-is-the-size-of-the-commitment-not-solved) it was **77 ms**, on `cb535e6`.
- Reading and repricing 4,000 channels one call at a time, through a standby, takes **13.2 s**, against a target of 10:
  `cargo test --release -p picket-lab --test full_size policy_pass -- --nocapture`.

### Rate

`capacity.toml` completed 4,956 payments a second (target 4,900), at 61 ms at p50 and **375 ms at p99 (target 250), so it failed.**
Three more runs, on a shared machine of 32 cores, had a p99 of **311**, 163 and 172 ms, the first beside other work.
`4437894`, a build before 0.4.0, took 163 ms in one run. [The standbys' help](backlog-order.md#the-highest-rate) is the likely cause.

`picket-lab bench rate` searches for the highest rate that keeps a p99 of 250 ms for 20 s:

| The node's cores | Highest rate that held | p50 / p99, ms | Lowest that did not | Its p99, ms |
|---|---|---|---|---|
| 4 | 2,500 | 64 / 233 | 2,725 | 456 |
| 8 | 4,750 | 74 / 248 | 5,178 | 1,347 |

Near the highest rate and behind a backlog, the standbys verify some of the signatures. The CPU figures count only the active.

### On separate machines

These are of earlier builds of 0.5.0, on virtual machines about 3 ms apart whose speed varies by half. Each figure is one run.

| Case | Hosts | Build | Figure | Target |
|---|---|---|---|---|
| [`backlog.toml`](backlog-order.md), 27,000 waiting | 4 cores | `6702250` | 99% of channels in 7.0; 8.0 | 10 |
| `freeze-even.toml` | 4 cores | `6702250` | **11.0**, or 8.1 from the freeze. [Its fix](bugs/core-6.md) was timed only on one machine | 10 |
| `freeze-16000.toml` | 4 cores | `6702250` | **7.0** | 5 |
| [A crash in overload](backlog-order.md#a-takeover-in-overload-unsolved-at-high-rates), at 3,000 offered a second | 4 cores | Just before it | 5.8; 9.3 | 10 |
| At 4,500; at 6,000 | 4 cores | Just before it | **17.9; 20.4** | 10 |
| [4,000; 4,800 payments a second](backlog-order.md#the-highest-rate), of a roofline near 5,300 | 8 cores | About `6702250` | p99 of 260; **498 ms** | 250 ms at 4,800 |
| [Two hosts lose power](store-cold-start.md#results), on disks of 22 operations a second | 4 cores | See there | First forward in 5.5 to 7.0; 99% in **10.8 to 12.1** | 10 |
| All three do | 4 cores | See there | **13.5 to 14.0**; **19.1** | 10 |

With 5 ms syncs, on one machine of 8 cores, a payment took **12.7 and 13.3 ms** at p50, against a target of 11 and a floor of 12.4.

**Under random overlapping faults, the promised 10 s is sometimes missed.** [The independent check](../docs/internals/check.md#results) has those figures.

### Beside other software

[Interoperability](../docs/internals/interop.md#beside-lnds-own-cluster) compares takeovers with LND's own cluster.
Hostile neighbours, the LDK hub and the long soak were last measured [with 0.3.0](figures-0.3.0.md).
