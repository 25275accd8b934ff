# The benchmarks of 0.4.0

Every run behind the figures of 0.4.0. Each of two sets had a fresh virtual machine with 32 AMD EPYC cores (family 25)
to itself, release builds and no warm-up. The builds took turns, 0.3.0 first. "Withheld" is how long the machine's CPUs
waited for its host's during a round. No run was left out, and no workload file was changed. Times are in seconds unless marked.

## `80953c0` in turn with 0.3.0

0.3.0's own lab cannot delay packets, so its node (`8553eed`) ran under the lab of `d9fc461`, which can and still drives etcd. `80953c0` ran under its own,
so the two labs differ. Each round ran `internet.toml` and then `host-loss.toml`, and had 1.7 to 3.4 s withheld.

### `internet.toml`

| Build, round | Fault | New epoch | First forward | 99% less allowance | Added wait: p50 / p99 / worst | Connections ended |
|---|---|---|---|---|---|---|
| 0.3.0, 1 | Power | 0.569 | 0.885 | 5.71 | 1.19 / 56.6 / 79.2 | 3,250 |
| | Crash | 0.219 | 0.533 | 0.305 | 0.819 / 51.3 / 56.7 | 2,819 |
| | Handover | 0.044 | 0.373 | 0.155 | 0.692 / endless | 3,068 |
| 0.3.0, 2 | Power | 0.568 | 0.865 | 4.69 | 1.17 / 54.3 / 58.6 | 3,250 |
| | Crash | 0.166 | 0.499 | 0.283 | 0.760 / 51.3 / 70.7 | 2,839 |
| | Handover | 0.035 | 0.408 | 0.098 | 0.680 / endless | 3,050 |
| 0.3.0, 3 | Power | 0.566 | 0.930 | 6.44 | 1.21 / 59.2 / 102 | 3,250 |
| | Crash | 0.164 | 0.486 | 0.266 | 0.755 / 48.2 / 59.0 | 2,802 |
| | Handover | 0.046 | 0.357 | 0.134 | 0.703 / endless | 3,066 |
| `80953c0`, 1 | Power | 0.344 | 0.562 | 0 | 0.469 / 1.54 / 2.37 | 12 |
| | Crash | 0.166 | 0.417 | 0 | 0.368 / 1.33 / 49.3 | 9 |
| | Handover | 0.062 | 0.356 | 0.025 | 0.196 / 1.17 / 1.82 | 1 |
| `80953c0`, 2 | Power | 0.341 | 0.549 | 0 | 0.459 / 1.44 / 1.79 | 6 |
| | Crash | 0.142 | 0.403 | 0.159 | 0.368 / 1.15 / 59.0 | 10 |
| | Handover | 0.056 | 0.319 | 0 | 0.156 / 1.18 / 9.26 | 0 |
| `80953c0`, 3 | Power | 0.344 | 0.552 | 0 | 0.493 / 1.47 / 1.59 | 10 |
| | Crash | 0.147 | 0.457 | 0.193 | 0.368 / 1.36 / 52.9 | 8 |
| | Handover | 0.063 | 0.298 | 0 | 0.179 / 1.24 / 23.0 | 0 |

`80953c0` passed all three. 0.3.0 failed all three, and also counted 56, 58 and 65 `accepted_lost` and 60, 68 and 70 `balance_mismatches`.
Over 1% of its sampled channels had not come back when the run ended, so these are probably payments still pending with such peers. They were not examined.

The slowest channel after a crash waited 49 to 59 s, which fits a peer that lost its connection, cannot be dialled and redials once a minute.
The 23 s after a handover that ended no connection may be such a peer, still away from the crash 30 s before. Neither was traced.

Through the node, p50 / p99 in ms, with the node's own p99 in brackets: 0.3.0 6.9 / 364 (55.5), 6.3 / 364 (58.8) and 6.6 / 364 (54.5);
`80953c0` 4.7 / 382 (45.0), 4.2 / 380 (43.7) and 4.4 / 391 (45.5). Memory rose from 117 to 120 MB to 140 to 144, and bytes an attempt from 3,304 to 3,516.

### `host-loss.toml`

All six missed both time limits, with every safety count 0. The new epoch took 0.54 to 0.57 s with 0.3.0, and 0.34 to 0.35 s with `80953c0`.

| Build, round | First forward | 99% of channels | Added wait, p50 | p99 | Through the node, p50 / p99 ms |
|---|---|---|---|---|---|
| 0.3.0, 1 | 0.660, 0.682, 0.656 | 0.840, 0.865, 0.854 | 0.804, 0.776, 0.822 | 7.79, 7.74, 7.63 | 4.8 / 28.5 |
| 0.3.0, 2 | 0.650, 0.632, 0.657 | 0.830, 0.853, 0.851 | 0.802, 0.778, 0.824 | 7.60, 7.62, 7.64 | 4.6 / 25.1 |
| 0.3.0, 3 | 0.660, 0.710, 0.646 | 0.848, 0.873, 0.845 | 0.829, 0.793, 0.829 | 7.74, 7.62, 7.49 | 4.6 / 30.5 |
| `80953c0`, 1 | 0.425, 0.411, 0.441 | 0.587, 0.674, 0.612 | 0.563, 0.581, 0.576 | 7.80, 7.57, 7.65 | 2.9 / 12.1 |
| `80953c0`, 2 | 0.424, 0.434, 0.425 | 0.611, 0.668, 0.617 | 0.607, 0.581, 0.603 | 7.85, 7.74, 7.69 | 3.0 / 13.1 |
| `80953c0`, 3 | 0.430, 0.425, 0.442 | 0.581, 0.653, 0.612 | 0.576, 0.606, 0.585 | 7.87, 7.72, 7.65 | 2.8 / 11.3 |

## `5f01d86` in turn with 0.3.0

Each build ran under its own lab. Every round began with `peak.toml`, and `5f01d86` went on to other workloads. Every safety count was 0, and the node failed no payment.

| Build, round | Withheld, of the round's length | `peak.toml` | p50 / p99 ms | Own p99 ms | CPU an attempt, ms | Times the floor | Memory; store, MB |
|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 116 of 54 | Failed | 8.32 / 35.4 | | 4.50 | 2.54 | 121; 53 |
| `5f01d86`, 1 | 530 of 550 | Passed | 3.26 / 13.7 | 6.9 | 3.86 | 2.25 | 144; 43 |
| 0.3.0, 2 | 0.6 of 53 | Passed | 3.89 / 16.6 | | 3.41 | 2.27 | 121; 58 |
| `5f01d86`, 2 | 5.7 of 421 | Passed | 2.38 / 10.6 | 4.6 | 3.21 | 2.09 | 143; 43 |
| `5f01d86`, 3 | 0.9 of 88 | Passed | 2.59 / 11.8 | 6.6 | 3.36 | 2.12 | 144; 43 |

| Round, workload | Fault | First forward | 99% of channels | Added wait: p50 / p99 | Connections ended |
|---|---|---|---|---|---|
| 1, `internet`: **failed** | Power | **0.648** | 0 | 0.565 / 1.55 | 32 |
| | Crash | **0.760** | 0.70 | 0.689 / 1.46 | 35 |
| | Handover | **0.754** | 0.58 | 0.698 / 1.74 | 2 |
| 1, 20 host losses, floating | Median | 0.447 | 0.640 | 0.527 / 0.639 | 13 |
| | Worst | 0.501 | 0.918 | 0.688 / 0.911 | 21 |
| 1, 20 host losses | Median | 0.427 | 0.623 | 0.569 / 7.03 | 3,260 |
| | Worst | 0.435 | 0.644 | 0.591 / 7.24 | 3,260 |
| 2, `host-gone` | Power | 0.433 | 0.694 | 0.534 / 0.749 | 12 |
| | Reboot | 0.574 | 0 | 0 / 3.09 | 3,260 |
| | Power | 1.07 | 1.43 | 1.33 / 3.50 | 822 |
| 2, `slow-disks` | 90 ms syncs | 0.071 | 0.082 | 0.039 / 0.085 | 0 |
| | Power | 0.080 | 0.104 | 0.048 / 0.095 | 0 |
| | 400 ms syncs | 3.41 | 6.45 | 3.89 / 6.49 | 86 |
| 2, `uplink` | Partition | 0.567 | 0.937 | 2.18 / 5.00 | 3,139 |
| 2, `flapping-uplink` | Partitions | 1.72 | 0.217 | 1.66 / 4.14 | 28 |
| 3, `backlog`, 4 cores | Freeze | 1.87 | 7.4 | 5.19 / 7.89 | 0 |
| | Kill | 2.12 | 7.5 | 5.22 / 7.88 | 3,018 |

The miss of `internet.toml` has two possible causes, which one run cannot tell apart: the withheld time, and the queue that came after `80953c0`.
The first is likelier, since the same disturbance doubled 0.3.0's waits just before, and host losses with near peers took as long as with `80953c0`.
Three runs on a quiet machine would settle it.

Not run: `capacity.toml`, `overlapping-disks.toml`, `freeze-16000.toml`, `freeze-even.toml`, the series of crashes, freezes and handovers, and a third `peak.toml` of 0.3.0.
