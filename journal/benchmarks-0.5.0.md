# The benchmarks of 0.5.0

Every run behind [the figures of 0.5.0](release-timings.md#takeovers-at-real-round-trips), of `b601c41`. Two fresh virtual machines with 32 AMD EPYC cores (family 25) ran nothing else,
with release builds and no warm-up. The first ran `targets`, the graph and the pass over all channels, and the second the rest. Each part was one `make bench PARTS=…`.
"Withheld" is how long the machine's CPUs waited for its host's. No run was left out or repeated, and no workload file was changed.
Every safety count was 0, and the node failed no payment. Times are in seconds unless marked.

## `targets`: 12.0 minutes, 193 s withheld

| Run | Verdict | Takeovers | Through p50 / p99 / own p99, ms | Completed a second | CPU an attempt, ms | Memory, MB | Store, MB | Bytes an attempt | Times the floor | Longest gap |
|---|---|---|---|---|---|---|---|---|---|---|
| internet | passed | 3 | 4.51 / 351 / 18.6 | 392 | 3.62 | 157 | 81.9 | 3526 |  | 0.508 |
| host-loss | **failed** | 3 | 2.91 / 10.8 / 5.4 | 401 | 3.65 | 145 | 63.6 | 3151 |  | 0.376 |
| peak | passed | 0 | 2.37 / 10.7 / 4.58 | 397 | 3.31 | 147 | 43.8 | 3043 | 2.21 | 0.0816 |
| capacity | **failed** | 0 | 61.1 / 375 / 213 | 4956 | 1.58 | 249 | 147 | 2940 | 1.49 | 0.0874 |
| uplink | passed | 0 | 3.19 / 382 / 6.01 | 394 | 3.3 | 176 | 67.3 | 3396 |  | 0.417 |
| flapping-uplink | passed | 1 | 3.12 / 406 / 6.21 | 386 | 3.67 | 139 | 74.9 | 3447 |  | 1.35 |
| host-gone | passed | 2 | 3.09 / 16.2 / 5.91 | 396 | 3.69 | 154 | 74.2 | 3452 |  | 1.11 |
| slow-disks | passed | 0 | 3.42 / 1057 / 1022 | 402 | 3.44 | 172 | 79.3 | 3464 |  | 1.24 |
| peak, beside the graph | passed | 0 | 2.49 / 11.2 / 5.23 | 397 | 5.67 | 229 | 44.6 | 3088 | 2.28 | 0.0796 |

| Run | Fault | First forward | 99% of channels | Added wait: p50 / p99 / worst | Connections ended |
|---|---|---|---|---|---|
| internet | 1 | 0.44 | 0 | 0.369 / 1.2 / 1.51 | 16 |
|  | 2 | 0.467 | 0.207 | 0.364 / 1.3 / 37.3 | 10 |
|  | 3 | 0.296 | 0.0212 | 0.232 / 1.37 / 15.2 | 0 |
| host-loss | 1 | 0.318 | 0.481 | 0.482 / 7.86 / 8.34 | 3272 |
|  | 2 | 0.413 | 0.67 | 0.594 / 7.69 / 7.84 | 3260 |
|  | 3 | 0.316 | 0.514 | 0.511 / 7.7 / 8.18 | 3260 |
| uplink | 1 | 0.701 | 0.852 | 2.11 / 4.66 / 7.05 | 3151 |
| flapping-uplink | 1 | 1.7 | 0.307 | 1.64 / 4.05 / 8.13 | 33 |
| host-gone | 1 | 0.325 | 0.615 | 0.317 / 0.666 / 0.708 | 90 |
|  | 2 | 0.69 | 0.264 | 0 / 3.75 / 3.85 | 3260 |
|  | 3 | 1.15 | 1.48 | 1.38 / 3.8 / 4.18 | 830 |
| slow-disks | 1 | 0.081 | 0.107 | 0.0634 / 0.109 / 0.122 | 0 |
|  | 2 | 0.0784 | 0.0981 | 0.0578 / 0.0945 / 0.122 | 0 |
|  | 3 | 3.46 | 6.67 | 4.53 / 6.72 / 7.27 | 66 |

**`capacity.toml` failed its p99 of 250 ms, and `host-loss.toml` both limits at its second fault.** This part had about eight times as much withheld a minute as any
other, but we do not know during which runs. [The order of a backlog](backlog-order.md#the-highest-rate) has more runs of `capacity.toml`.

The graph's run came after the part, with 1.0 s withheld. It synced in 19.4 s. 93 rebalances were paid, and 19 tried the graph until no route was left.
`policy_pass` then took **13.2 s** for 4,000 channels, with 0.1 s withheld.

## `host-loss.toml` in turn with 0.4.0: 0.7 to 1.5 s withheld a run

Each build ran under its own lab. The new epoch began after 0.341 to 0.348 s with 0.4.0 (`4f661ef`), and 0.230 to 0.235 s with 0.5.0.

| Run | Verdict | Takeovers | Through p50 / p99 / own p99, ms | Completed a second | CPU an attempt, ms | Memory, MB | Store, MB | Bytes an attempt | Times the floor | Longest gap |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0, 1 | **failed** | 3 | 2.87 / 11.4 / 5.39 | 401 | 3.43 | 136 | 60.6 | 3137 |  | 0.389 |
| 0.5.0, 1 | passed | 3 | 2.64 / 10.5 / 4.88 | 401 | 3.59 | 145 | 63.4 | 3150 |  | 0.283 |
| 0.4.0, 2 | **failed** | 3 | 2.76 / 10.5 / 4.83 | 401 | 3.39 | 133 | 60.7 | 3137 |  | 0.383 |
| 0.5.0, 2 | passed | 3 | 2.78 / 11.3 / 5.08 | 401 | 3.58 | 146 | 63.6 | 3150 |  | 0.278 |
| 0.4.0, 3 | **failed** | 3 | 2.71 / 10.6 / 4.94 | 401 | 3.32 | 135 | 60.9 | 3137 |  | 0.383 |
| 0.5.0, 3 | passed | 3 | 2.73 / 11.2 / 5.06 | 401 | 3.51 | 146 | 63.7 | 3150 |  | 0.266 |

| Run | Fault | First forward | 99% of channels | Added wait: p50 / p99 / worst | Connections ended |
|---|---|---|---|---|---|
| 0.4.0, 1 | 1 | 0.427 | 0.583 | 0.563 / 7.89 / 8.3 | 3260 |
|  | 2 | 0.435 | 0.685 | 0.588 / 7.74 / 8.24 | 3260 |
|  | 3 | 0.437 | 0.627 | 0.614 / 7.62 / 8.19 | 3260 |
| 0.5.0, 1 | 1 | 0.313 | 0.507 | 0.519 / 7.85 / 8.29 | 3260 |
|  | 2 | 0.309 | 0.512 | 0.495 / 7.78 / 8.22 | 3260 |
|  | 3 | 0.299 | 0.503 | 0.501 / 7.69 / 8.15 | 3260 |
| 0.4.0, 2 | 1 | 0.43 | 0.591 | 0.585 / 7.85 / 8.33 | 3260 |
|  | 2 | 0.419 | 0.64 | 0.606 / 7.7 / 7.82 | 3260 |
|  | 3 | 0.438 | 0.614 | 0.599 / 8.11 / 8.29 | 3260 |
| 0.5.0, 2 | 1 | 0.316 | 0.516 | 0.535 / 7.76 / 8.06 | 3260 |
|  | 2 | 0.304 | 0.508 | 0.462 / 7.63 / 7.79 | 3260 |
|  | 3 | 0.324 | 0.513 | 0.5 / 7.57 / 7.87 | 3260 |
| 0.4.0, 3 | 1 | 0.423 | 0.575 | 0.56 / 7.88 / 8.27 | 3260 |
|  | 2 | 0.42 | 0.639 | 0.592 / 7.7 / 7.84 | 3260 |
|  | 3 | 0.426 | 0.615 | 0.594 / 7.5 / 7.66 | 3260 |
| 0.5.0, 3 | 1 | 0.306 | 0.487 | 0.5 / 7.72 / 8.31 | 3260 |
|  | 2 | 0.309 | 0.504 | 0.489 / 7.65 / 7.72 | 3260 |
|  | 3 | 0.316 | 0.501 | 0.495 / 7.79 / 8.18 | 3260 |

## `others`: 8.0 minutes, 7 s withheld

| Run | Verdict | Takeovers | Through p50 / p99 / own p99, ms | Completed a second | CPU an attempt, ms | Memory, MB | Store, MB | Bytes an attempt | Times the floor | Longest gap |
|---|---|---|---|---|---|---|---|---|---|---|
| freeze-16000, 4 cores | passed | 1 | 2.68 / 8.17 / 6.18 | 1155 | 1.26 | 182 | 58.7 | 2477 |  | 3.12 |
| freeze-even, 4 cores | passed | 1 | 2.6 / 6.88 / 5.72 | 1154 | 1.47 | 186 | 71.2 | 2821 |  | 3.21 |
| backlog, 4 cores | passed | 1 | 2.43 / 25.9 / 19.3 | 2150 | 0.89 | 215 | 91 | 2640 |  | 0.574 |
| crash | passed | 3 | 2.11 / 10.7 / 4.03 | 398 | 3.56 | 137 | 65.8 | 3350 |  | 0.161 |
| handover | passed | 3 | 2.15 / 10.9 / 4.24 | 401 | 3.72 | 141 | 64.8 | 3338 |  | 0.0893 |
| refusing-peers | passed | 2 | 2.85 / 13.9 / 5.65 | 400 | 3.8 | 144 | 72.8 | 3489 |  | 0.279 |
| fleet | passed | 1 | 3.69 / 22.7 / 20.1 | 999 | 3.69 | 489 | 196 | 3870 |  | 0.635 |
| soak | passed | 0 | 53 / 148 / 144 | 4173 | 0.516 | 192 | 120 | 2135 | 1.99 | 0.0878 |

| Run | Fault | First forward | 99% of channels | Added wait: p50 / p99 / worst | Connections ended |
|---|---|---|---|---|---|
| freeze-16000, 4 cores | 1 | 5.2 | 7 | 6.39 / 7.92 / 8 | 0 |
|  | 2 | 2.74 | 4.38 | 3.8 / 4.88 / 5.03 | 3261 |
| freeze-even, 4 cores | 1 | 6.22 | 9.22 | 7.44 / 9.47 / 9.85 | 2 |
|  | 2 | 3.3 | 6.52 | 5.01 / 6.81 / 7.06 | 3266 |
| backlog, 4 cores | 1 | 1.88 | 6.36 | 4.63 / 6.79 / 7.75 | 0 |
|  | 2 | 2.37 | 6.67 | 4.84 / 6.9 / 6.96 | 3022 |
| crash | 1 | 0.158 | 0.32 | 0.309 / 3.06 / 3.21 | 3260 |
|  | 2 | 0.172 | 0.369 | 0.324 / 3.21 / 3.32 | 3260 |
|  | 3 | 0.153 | 0.36 | 0.301 / 3.04 / 3.19 | 3260 |
| handover | 1 | 0.119 | 0.253 | 0.233 / 3.26 / 3.32 | 3260 |
|  | 2 | 0.161 | 0.27 | 0.194 / 3.26 / 3.29 | 3260 |
|  | 3 | 0.113 | 0.29 | 0.188 / 3.15 / 3.32 | 3260 |
| refusing-peers | 1 | 0.323 | 0 | 0.338 / 0.649 / 0.66 | 11 |
|  | 2 | 0.319 | 0 | 0.338 / 0.495 / 0.5 | 12 |
| fleet | 1 | 0.769 | 2.09 | 1.25 / 7.07 / 8.08 | 15000 |

## `takeovers`: 11.5 minutes, 24 s withheld

Each series made 20 takeovers. Median / worst.

| Kind | First forward | 99% of channels | Added wait, p50 | p99 | Longest without a settlement | New epoch, range |
|---|---|---|---|---|---|---|
| Host loss, floating | 0.343 / 0.439 | 0.517 / 0.685 | 0.347 / 0.570 | 0.509 / 0.740 | 0.278 / 0.395 | 0.231 to 0.334 |
| Host loss | 0.329 / 0.433 | 0.627 / 0.759 | 0.589 / 0.726 | 7.013 / 7.240 | 0.264 / 0.398 | 0.232 to 0.337 |
| Crash, floating | 0.224 / 0.266 | 0.374 / 0.606 | 0.305 / 0.368 | 0.381 / 0.614 | 0.186 / 0.219 | 0.114 to 0.163 |
| Crash | 0.179 / 0.206 | 0.487 / 0.522 | 0.449 / 0.481 | 3.162 / 3.230 | 0.143 / 0.178 | 0.088 to 0.132 |
| Freeze, floating: **failed** | 0.324 / 0.343 | 4.316 / **10.760** | 0.431 / 0.473 | 7.760 / 14.248 | 0.294 / 0.321 | 0.224 to 0.228 |
| Freeze | 0.309 / 0.321 | 0.612 / 0.680 | 0.578 / 0.603 | 3.367 / 3.440 | 0.272 / 0.296 | 0.224 to 0.228 |
| Handover, floating | 0.191 / 0.251 | 0.235 / 0.509 | 0.174 / 0.192 | 0.277 / 0.559 | 0.067 / 0.102 | 0.061 to 0.074 |
| Handover | 0.132 / 0.284 | 0.373 / 0.412 | 0.241 / 0.313 | 3.186 / 3.272 | 0.054 / 0.086 | 0.037 to 0.059 |

**Freezes with a floating address are a regression from 0.3.0, and it is not traced.** The worst was the first freeze. The epoch, the first forward and the median channel
were quick, so a minority of channels is left behind. 0.4.0 has no such series, so we cannot say which release brought it. [Resumed sessions](session-resumption.md) are the first
place to look, though the one freeze of `refusing-peers.toml` showed nothing of it. These freezes last 3 s and come 8 s apart, so one's stragglers can meet the next.
To repeat it: `picket-lab bench takeovers freeze --floating true`.

In 4 of the 40 host losses the epoch came 0.1 s later than in the rest, which fits a lease of 300 ms after a late renewal. The logs were not kept.

### The earlier builds

On other machines of the same kind. All passed, with 20 takeovers each. The baseline's freezes ran alone, on their 16 cores. It has no `handover` command, its lab measures no added wait,
and with a floating address its lab opened no channel in one try.

| Build | Kind | First forward | 99% of channels | Added wait p50 | p99 |
|---|---|---|---|---|---|
| 8553eed | host loss, floating | 0.684 / 0.755 | 1.051 / 1.155 | 0.969 / 1.072 | 3.946 / 4.089 |
| 8553eed | host loss | 0.680 / 0.757 | 1.029 / 1.145 | 0.955 / 1.066 | 7.075 / 7.319 |
| 8553eed | crash, floating | 0.279 / 0.335 | 0.673 / 0.763 | 0.595 / 0.676 | 3.185 / 3.249 |
| 8553eed | crash | 0.187 / 0.233 | 0.543 / 0.652 | 0.481 / 0.558 | 3.180 / 3.244 |
| 8553eed | freeze, floating | 0.666 / 0.698 | 1.089 / 1.176 | 1.008 / 1.080 | 3.671 / 3.755 |
| 8553eed | freeze | 0.642 / 0.660 | 1.021 / 1.079 | 0.933 / 0.989 | 3.653 / 3.726 |
| 8553eed | handover, floating | 0.138 / 0.184 | 0.551 / 0.721 | 0.449 / 0.514 | 3.579 / 3.874 |
| 8553eed | handover | 0.150 / 0.240 | 0.501 / 0.602 | 0.416 / 0.464 | 3.185 / 3.276 |
| 3e76d9a | host loss | 0.851 / 0.898 | 1.093 / 1.172 | | |
| 3e76d9a | crash | 0.334 / 0.369 | 0.555 / 0.650 | | |
| 3e76d9a | freeze (alone, on its 16 cores) | 0.830 / 0.875 | 1.089 / 1.163 | | |

Each old commit was built with `cargo build --release -p picket` and `-p picket-lab`, and had Debian's etcd:

    picket-lab bench --lab d9fc461/target/release/picket-lab --with=--picket=8553eed/target/release/picket takeovers
    picket-lab bench --lab 3e76d9a/target/release/picket-lab takeovers host-loss crash freeze --floating false

## `rate`: 2.1 minutes, 0.6 s withheld

| Run | Verdict | Takeovers | Through p50 / p99 / own p99, ms | Completed a second | CPU an attempt, ms | Memory, MB | Store, MB | Bytes an attempt | Times the floor | Longest gap |
|---|---|---|---|---|---|---|---|---|---|---|
| 2,500 on 4 cores | passed | 0 | 64.1 / 233 / 225 | 2472 | 1.48 | 146 | 94.9 | 2860 | 1.16 | 0.0924 |
| 2,725 on 4 cores | **failed** | 0 | 133 / 456 / 444 | 2705 | 1.25 | 172 | 120 | 2855 | 1.15 | 0.0955 |
| 4,750 on 8 cores | passed | 0 | 74.1 / 248 / 239 | 4697 | 1.15 | 191 | 133 | 2829 | 1.3 | 0.0829 |
| 5,178 on 8 cores | **failed** | 0 | 124 / 1347 / 1347 | 4913 | 1.01 | 217 | 141 | 2789 | 1.23 | 0.0816 |

## Not run

`internet.toml` and `peak.toml` in turn with 0.4.0, and anything on a build after `b601c41`.

## Older figures

The runs of 0.4.0 are in [their own entry](benchmarks-0.4.0.md), and its rate on separate hosts in [separate-machines](separate-machines.md#the-rate-on-the-embedded-store).
`4437894` passed `capacity.toml` with 5,004 completed a second, at 37 ms at p50 and 163 ms at p99. The baseline took 8.3 and 78 ms on `peak.toml`, in one run on a busy machine.
