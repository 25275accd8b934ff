# The benchmarks in one run

## The problem

`make bench` took over an hour and had never run to its end. Nothing measured what one flooding or slow peer
costs the others, or a block, or opening channels.

## What changed

| Waste | Change |
|---|---|
| Each rate search began at 1.5 times the last result, in steps of half | It begins at the last two results' growth, with a step of 9% that lengthens |
| The lab cannot read the hub's books, so every drain of the hub lasted its full 20 s | It ends when no payment is pending, after 2 s |
| Series rested 8 s between faults, and 8 s more at the end | 5 s, as the published series had, and no more |
| `crash.toml` and `handover.toml` ran beside series of 21 of the same fault | Only the series run |

We expected about three trials for each number of cores, and needed 22 for five. The guess for 16 cores was
40% too high, because the rate had nearly doubled from 4 to 8. So the run was stopped at 50 minutes, one trial
before its end.

A trial used to need 98% of the nominal rate completed. At 80 a second, chance alone moves the number of
arrivals by 2.5%, so it now needs 98% of the arrivals as drawn. No verdict below would differ under the old rule.

A flooder is a peer of a second swarm, with threads of its own. In the workload's swarm its signatures would
hold up the peers that share its thread, and we would be timing the lab.

Timing a block took three tries. Single blocks read 285 ms whether empty or full, because asking the node for its
height takes longer than the block. Twenty at once gave the others a p99 of 2.6 s, because the node stops
forwarding on purpose when it is more than twelve behind. Ten at once avoids both.

Rehearsals on ten cores of a machine with a load average of 60 to 140 were worse than the run below. The others'
p99 without and with the trouble, in ms:

| Trouble | Pairs of runs |
|---|---|
| A flood of payments | 31 and 106; 23 and 34 |
| A flood of announcements | 31 and 50; 21 and 20 |
| 1,000 openings | 31 and 52 |
| A slow reader | 31 and 23 |

At a twentieth of the size, with under 300 payments to judge by, openings gave 19 and 225. So where cores are
short, a flood does cost the others: they share a worker with it.

## The slow host loss

In the ninth of 21, the host lost before had been back for 4.8 s, and had reported its member as voting for only
0.9 s. The survivors found etcd's leader silent after about 0.14 s, and the first candidate was not elected. The second
try came 1.15 s later, with the other survivor as candidate, and the new epoch followed within 25 ms. The report
keeps none of etcd's own log, so we do not know why the first failed.

## The run at `99638bd`

The tables are as printed. The machine's host took up to 4% of its CPU time during `fleet.toml`, and up to 2%
during the host losses. The hub's unfinished search on four cores had a p99 of 432, 298, 277, 234 and 267 ms at
80, 73, 61, 43 and 51 a second. On four cores Picket failed worse at 2,683 than at 3,475, which we did not trace.

### Waits and cost

| workload | verdict | first_forward_s | resume_p99_s | failed_by_node | takeovers | through_p50_ms | through_p99_ms | completed_per_s | node_cpu_ms_per_attempt | node_rss_mb | store_mb | times the floor | store_bytes_per_attempt |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| peak | passed | none | none | 0 | 0 | 4.044 | 15.239 | 397 | 3.879 | 124 | 58.122 | 3.253 | 3032 |
| capacity | passed | none | none | 0 | 0 | 42.457 | 172 | 5001 | 1.691 | 180 | 217 | 1.771 | 2915 |
| fleet | passed | 0.798 | 2.436 | 0 | 1 | 7.015 | 58.138 | 998 | 3.950 | 441 | 209 | none | 3886 |

Done after 3.6 minutes.

### Takeovers

| workload | verdict | takeovers | failed_by_node | first_forward_s (median / worst) | resume_p99_s | outage_s |
|---|---|---|---|---|---|---|
| host-loss | **failed**: first_forward_s is 1.397, and must be at most 1; resume_p99_s is 1.708, and must be at most 1.5 | 21 | 0 | 0.673 / 1.397 | 0.897 / 1.708 | 0.609 / 1.344 |
| crash | **failed**: first_forward_s is 0.306, and must be at most 0.3 | 21 | 0 | 0.215 / 0.306 | 0.441 / 0.531 | 0.181 / 0.236 |
| handover | passed | 21 | 0 | 0.108 / 0.120 | 0.312 / 0.337 | 0.058 / 0.084 |
| refusing-peers | passed | 21 | 0 | 0.666 / 0.778 | 0.425 / 0.553 | 0.631 / 0.695 |

Done after 18.7 minutes.

### Rate by cores

| cores | highest rate that held | lowest that did not |
|---|---|---|
| 1 | 421 | 459 |
| 2 | 950 | 1036 |
| 4 | 2461 | 2683 |
| 8 | 4516 | 4922 |
| 16 | 5872 | 6400 |

| cores | offered | through_p50_ms | through_p99_ms | completed_per_s | node_cpu_ms_per_attempt | times the floor | verdict |
|---|---|---|---|---|---|---|---|
| 1 | 500 | 362 | 1385 | 400 | 1.900 | 1.822 | **failed**: through_p99_ms is 1385, and must be at most 250; completed_per_s is 400, and must be at least 490.147 |
| 1 | 459 | 226 | 821 | 456 | 2.070 | 1.712 | **failed**: through_p99_ms is 821, and must be at most 250 |
| 1 | 387 | 48.002 | 206 | 385 | 2.347 | 1.951 | passed |
| 1 | 421 | 36.332 | 180 | 419 | 2.120 | 1.832 | passed |
| 2 | 800 | 35.247 | 178 | 797 | 2.095 | 1.819 | passed |
| 2 | 872 | 51.325 | 205 | 872 | 2.111 | 1.851 | passed |
| 2 | 1036 | 76.375 | 365 | 1026 | 1.836 | 1.646 | **failed**: through_p99_ms is 365, and must be at most 250 |
| 2 | 950 | 49.631 | 203 | 945 | 1.946 | 1.755 | passed |
| 4 | 1900 | 42.116 | 184 | 1874 | 1.783 | 1.668 | passed |
| 4 | 2071 | 35.658 | 177 | 2043 | 1.386 | 1.615 | passed |
| 4 | 2461 | 43.475 | 184 | 2436 | 1.340 | 1.516 | passed |
| 4 | 3475 | 78.083 | 481 | 3122 | 1.133 | 1.380 | **failed**: through_p99_ms is 481, and must be at most 250; completed_per_s is 3122, and must be at least 3390.947 |
| 4 | 2924 | 76.158 | 259 | 2839 | 1.311 | 1.565 | **failed**: through_p99_ms is 259, and must be at most 250; completed_per_s is 2839, and must be at least 2849.007 |
| 4 | 2683 | 166 | 1457 | 1993 | 1.450 | 1.614 | **failed**: through_p99_ms is 1457, and must be at most 250; completed_per_s is 1993, and must be at least 2614.787 |
| 8 | 4922 | 96.701 | 1096 | 4388 | 1.540 | 1.580 | **failed**: through_p99_ms is 1096, and must be at most 250; completed_per_s is 4388, and must be at least 4806.802 |
| 8 | 4516 | 56.439 | 190 | 4462 | 1.485 | 1.590 | passed |
| 16 | 8287 | 125 | 653 | 7644 | 1.317 | 1.574 | **failed**: through_p99_ms is 653, and must be at most 250; completed_per_s is 7644, and must be at least 8114.791 |
| 16 | 7603 | 93.259 | 333 | 7405 | 1.397 | 1.634 | **failed**: through_p99_ms is 333, and must be at most 250; completed_per_s is 7405, and must be at least 7443.492 |
| 16 | 6400 | 69.606 | 239 | 6213 | 1.550 | 1.638 | **failed**: completed_per_s is 6213, and must be at least 6263.768 |
| 16 | 4535 | 37.182 | 173 | 4456 | 1.783 | 1.775 | passed |
| 16 | 5387 | 45.738 | 177 | 5298 | 1.687 | 1.705 | passed |
| 16 | 5872 | 54.062 | 197 | 5776 | 1.512 | 1.648 | passed |

Done after 31.7 minutes.

### The hub's rate

| cores | highest rate that held | lowest that did not |
|---|---|---|
| 16 | 80 | 87 |

| cores | offered | through_p50_ms | through_p99_ms | completed_per_s | node_cpu_ms_per_attempt | times the floor | verdict |
|---|---|---|---|---|---|---|---|
| 16 | 80 | 87.663 | 243 | 83.050 | 23.271 | none | passed |
| 16 | 87 | 76.760 | 260 | 89.350 | 21.898 | none | **failed**: through_p99_ms is 260, and must be at most 250 |

Done after 33.3 minutes.

### The hub's takeovers

| workload | verdict | first_forward_s | resume_p99_s | failed_by_node | takeovers | through_p50_ms | through_p99_ms | completed_per_s | node_cpu_ms_per_attempt | node_rss_mb | store_mb | times the floor | store_bytes_per_attempt |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| host-loss | **failed**: first_forward_s is 4.282, and must be at most 1; resume_p99_s is 18.763, and must be at most 1.5; failed_by_node is 1714, and must be at most 0 | 4.282 | 18.763 | 1714 | 3 | 329 | 835 | 381 | 6.527 | 622 | 1582 | none | 41777 |

Done after 35.1 minutes.

### Picket's, on the same workload

| workload | verdict | first_forward_s | resume_p99_s | failed_by_node | takeovers | through_p50_ms | through_p99_ms | completed_per_s | node_cpu_ms_per_attempt | node_rss_mb | store_mb | times the floor | store_bytes_per_attempt |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| host-loss | passed | 0.689 | 0.914 | 0 | 3 | 5.601 | 40.785 | 401 | 4.226 | 111 | 80.306 | none | 3130 |

Done after 36.7 minutes.

### Overload

| cores | offered | completed_per_s | through_p99_ms | failed_by_node | node_rss_mb | takeovers | verdict |
|---|---|---|---|---|---|---|---|
| 4 | 4922 | 2291 | 4336 | 0 | 307 | 0 | passed |

Done after 37.7 minutes.

### Neighbours

| beside | through_p50_ms | through_p99_ms | completed_per_s | failed_by_node | node_cpu_ms_per_attempt | node_rss_mb | verdict | the act itself |
|---|---|---|---|---|---|---|---|---|
| nothing | 4.136 | 17.585 | 397 | 0 | 4.131 | 118 | passed |  |
| payment-flood | 4.507 | 24.233 | 397 | 0 | 5.173 | 142 | passed | 36 probes a second one at a time, 856 with 483 in flight |
| gossip-flood | 5.307 | 19.951 | 397 | 0 | 6.390 | 119 | **failed**: through_p50_ms is 5.307, and must be at most 5 | 548640 announcements offered, 0 disconnections |
| openings | 4.874 | 18.346 | 397 | 0 | 4.584 | 133 | passed | with confirmations, one channel took 1.44s and 1000 took 1.46s |
| blocks | 4.710 | 16.335 | 397 | 0 | 4.314 | 137 | passed | the node took in 10 empty blocks in 279.79ms, and 10 of 8000 transactions in 1.07s |
| slow-reader | 5.531 | 17.378 | 358 | 0 | 4.440 | 122 | **failed**: through_p50_ms is 5.531, and must be at most 5 |  |

Done after 40.0 minutes.

### Other paths

| cold start with channels | seconds to the epoch | first_forward_s | resume_p99_s | verdict |
|---|---|---|---|---|
| 40 | 0.098 | 0.200 | 0.239 | passed |
| 4000 | 0.214 | 0.300 | 0.592 | passed |

| offered to one channel | through_p50_ms | through_p99_ms | completed_per_s | failed_by_node | node_cpu_ms_per_attempt | node_rss_mb | verdict |
|---|---|---|---|---|---|---|---|
| 100 | 6.883 | 14.981 | 98.667 | 0 | 7.058 | 111 | passed |
| 1000 | 57.307 | 109 | 957 | 0 | 2.586 | 130 | passed |

Done after 41.5 minutes.

### Other faults

| workload | verdict | first_forward_s | resume_p99_s | failed_by_node | takeovers | through_p50_ms | through_p99_ms | completed_per_s | node_cpu_ms_per_attempt | node_rss_mb | store_mb | times the floor | store_bytes_per_attempt |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| store-stalls | passed | 3.356 | 5.194 | 0 | 0 | 8.258 | 104 | 582 | 3.492 | 164 | 95.162 | none | 3012 |
| refusing-peers | passed | 0.665 | 0.355 | 0 | 2 | 5.508 | 38.623 | 400 | 4.292 | 115 | 89.281 | none | 3198 |

Done after 44.8 minutes.

## In parts, and in 35 minutes

With eight series of takeovers and the LDK hub, the run had grown to 80 minutes. The hub moved to `experiments/`, and the rate is searched on four and eight cores only. Overload, neighbours and
the other paths are commands of their own. Shorter rests would have cut the series, but undialable peers need 8 s to return, so two series run side by side, on 16 cores each.
Their figures are thus not those of a whole machine: 0.3.0's 99% of channels after a host loss took 1.03 s so, and 0.85 s on 32 cores.
