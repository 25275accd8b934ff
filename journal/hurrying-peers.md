# Hurrying idle peers

**The problem.** With [streams](logged-streams.md) no connection ended, and the sample of channels [still missed its limits](where-the-time-goes.md) by 0.1 to 0.2 s, and by 2 s
in `many-wallets`. We suspected the [steady rate of probes](probing-peers.md) and the round trip for evidence. **Both were mostly wrong guesses.**

## What captures showed

The peers' packets were captured in shortened runs on a loaded machine.

| Seen | Change |
|---|---|
| An idle peer that had sent in the dark got its ICMP errors only after its answer, a round trip late | All get errors first, 66,000 a second and the farthest first. The probes follow, or go when a payment needs one |
| When only the address moved, each worker sent all its peers' errors at once | The same queue. Busy peers bypass it, and have their first segment acknowledged without the kernel's delay |
| With 12,500 peers, 160,000 packets passed in the 3.3 s after a move, which was all that the tunnel could do | A probe is the stream's last byte, in place of two bare segments. A peer that has sent again gets no second round of errors |
| A keepalive that had waited in the dark took the one answer that Linux gives to bare segments in 0.5 s, so the probe got none | Linux always answers data |
| Probes that a parked gate kept back counted as lost, which cost 0.55 s | They wait for the gate |
| After a move with no takeover, all that had waited went twice, 90 ms apart. The first answer at the new host passed for the end of a cut | A prompt answer ends no cut. Idle peers' errors wait for that queue |

The last byte is one more field of a stream's place, logged only once the peer has everything. It is a logged byte sent again, so [the model](stream-model.md) needed no change.

## Measurements

An optimised build with temporary switches, on a quiet machine of 32 cores, in two lanes of 16. It had the tunnel's bundles, probes every 30 µs, and not the last row's changes.
"Before" is that build with the new queue, probe and rule for a second round switched off, and so has the bundles too. The files were shortened to three faults each and had no control run, so
only the payments' median is given. **Each cell is one run,** with a figure for each fault, in seconds. The rows above were not measured one by one.

| `exchanges`, the address's host lost | Channels, p50 | p99 | Payments, p50 |
|---|---|---|---|
| Before | 1.51, 1.57, 1.54 | 2.22, 2.40, 2.42 | 1.23, 1.28, 1.17 |
| **After** | 1.45, 1.45, 1.58 | 2.13, 2.30, 2.28 | 1.21, 1.16, 1.24 |
| Errors and probes three times as fast | 1.54, 1.47, 1.58 | 2.42, 2.54, 2.23 | 1.24, 1.19, 1.23 |
| 2.5 times as fast, and side by side | 1.45, 1.51, 1.56 | 2.19, 2.43, 2.28 | 1.20, 1.25, 1.23 |
| A loaded worker hurries its commits too | 1.49, 1.60, 1.56 | 2.35, 2.30, 2.26 | 1.23, 1.29, 1.21 |
| Unsafe, as a bound: no ACK is held | 1.47, 1.52, 1.51 | 7.34, 2.42, 2.43 | 1.34, 1.24, 1.17 |

| `crashes`: a kill, a handover, a kill | Channels, p50 | p99 | Payments, p50 |
|---|---|---|---|
| Before | 0.24, 0.28, 0.27 | 0.67, 0.69, 1.01 | 0.10, 0.14, 0.13 |
| After | 0.24, 0.26, 0.38 | 0.56, 0.70, 1.17 | 0.10, 0.10, 0.20 |
| **A probe every 10 µs, as shipped** | 0.21, 0.21, 0.23 | 0.63, 0.72, 1.07 | 0.09, 0.08, 0.09 |
| Unsafe, as a bound: no wait for evidence. It ended 12 to 42 connections at each fault | 0.20, 0.11, 0.25 | 0.41, 21, 0.87 | 0.10, 0.06, 0.12 |

| `many-wallets`: the active's host pauses, then twice the address's | Channels, p50 | p99 | Payments, p50 |
|---|---|---|---|
| Before | 2.20, 3.37, 3.07 | 3.16, 4.10, 3.89 | 1.61, 2.96, 2.59 |
| **After** | 2.29, 3.41, 2.90 | 2.61, 3.99, 3.26 | 1.80, 2.94, 2.55 |
| 2.5 times as fast | 2.24, 3.04, 3.28 | 2.63, 5.06, 3.67 | 1.83, 2.65, 2.90 |
| A loaded worker hurries its commits too | 2.27, 3.14, 3.19 | 2.55, 3.81, 3.57 | 1.78, 2.77, 2.72 |

So most of the way from 4.77 / 7.74 is probably the bundles' doing, and pacing took 0.1 to 0.6 s off the tail.
The last row's changes were run only on the loaded machine, once before and once after, barely optimised. A move with no takeover went from 2.92 / 3.21 to 2.58 / 2.96, and one with
a takeover from 2.96 / 3.45 to 2.84 / 3.20. The address moved 0.05 s sooner in the second run.

| One run, after | Channels, p50 / p99 | Limits |
|---|---|---|
| `anycast`, two losses | 0.48 / 0.83, 0.44 / 1.06 | 0.65 / 1.6 |
| `lossy`, two losses | 1.47 / 2.96, **1.55** / 2.83 | 1.5 / 3.5 |
| `zones-slow-move`, whole | 8.94 / 9.83, and 8 connections ended | 9 / 11 |
| `freeze-16000`, whole, while the machine's host withheld much of its time | 99% of channels in 8.7 s | 10 |
| `experiments/resumption/interrupted.toml`, whole | 99% of channels in **13.4 s** | 10 |

`interrupted.toml` has no floating address, so it has no streams, and each of its takeovers ends 2,100 to 3,000 connections. [Core 3](bugs/core-3.md) stands.

**With no fault,** 25 s of `zones.toml` took 12.9 and 12.3 ms through the node at p50, and 12.4 and 11.9 on 0.8.0. That is within the 1 ms allowed. When streams' records did not hurry their commits, it was 23.1.

## What stands in the way

| Row | Cause |
|---|---|
| The median after a move | The address moves at 1.19 to 1.23 s. Each exchange has timed out by then, and sends a backlog of 100 kB or more from a window of one segment. In captures that took until 1.45 to 1.55 s, and every sampled payment has an exchange at one end. Neither faster probes nor unheld ACKs changed the result |
| The p99 after a move | Payers 450 ms away. An error undoes only a doubling, and theirs has not begun: they sent again at 1.54 to 1.57 s, by their own first timeout, and needed one more round trip for the second segment |
| The p99 after a crash | Evidence takes those peers' round trip, from 0.08 to 0.13 s on, so no less than about 0.55. The measure's own noise is [0.17 to 0.34](wait-over-payments.md#the-noise) |
| `lossy` | The slowest payers had ignored the errors or lost the segment that they sent again, and waited for their next timeout |
| `many-wallets` | The move takes 2.2 s, and the errors for 12,500 peers 0.55 s more. Those peers ping every 4 s, so over half have sent in the dark, and all of them then send again beside the hubs |

The connection that ended in an earlier run of `many-wallets` did not come back in 22 faults. Takeovers there inherited 6 to 13 connections that are not offered yet, since 45 peers
arrive each second. That it was one of those is likely, and not shown.

## Not built

| Idea | Why not |
|---|---|
| Count the ACKs that a relay replays as evidence | The model's `AReplayIsEvidence` breaks on an old store |
| Skip the wait if the predecessor's parent vouches for a crash just now | A restored machine would vouch too. By the bound above it gains 0.1 s at most at p50 |
| Restore sockets on the standby | It takes 0.02 to 0.04 s, and each record would have to change them |
| Make a peer send at once by a false report of a smaller path, or false SACKs | It lies to the peer's kernel, which would remember the path for ten minutes |

## A fault of the lab

The lab named an anycast connection by the host that it left through. So a successor's socket could pass for the first, and when the first one's host led again, its data counted as
a superseded instance's: 8 of 40 runs of one test. The check of early ACKs found no such connection in the log. Both now use the log's name.
