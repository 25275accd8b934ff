# How short the lease can be

After a host loss the lease and its margin were 555 of the 660 ms to the first forward. The target is 350 ms.

## What bounds it

A holder that does not run for a whole lease is replaced, because the standbys' probes commit and it does not renew. So the
longest pause of the host sets the limit. A stall of the store does not: it parks the holder and moves nothing.

We had planned a kernel filter that shuts at the deadline, so that parking need not visit each socket and could give up its 150 ms.
**That would not quicken a takeover.** The 150 ms lie inside the lease, and a standby waits for the lease whatever the holder does in it.
Nor is the visit costly: 0.8 to 1.4 ms for 327 sockets, and 12 to 13 ms for 3,260, on an overloaded machine. We did not build it.

What held the lease at 305 ms or more was only that the other timings were fixed. They now shrink in proportion, and 200 ms is allowed. That
is twice the store's election time, which passes during the lease.

## Measured

All on one 32-core machine that other work kept at a load average of 75 to 290. That makes it a fair test of false takeovers, and a poor one of speed.

| `lease.length_ms` | Last renewal to new epoch, three host losses, 400 channels | 15 minutes at 100 payments a second on 4 cores: takeovers | Parkings |
|---|---|---|---|
| 500 | 555, 555, 556 ms | not run | not run |
| 300 | 333, 334, 336 ms | 0 | 3 |
| 200 | 222, 224, 266 ms | 0 | 4 |

At 200 ms, the full `host-loss.toml` had its new epochs after 243 to 256 ms, and no needless one. Its first forwards came after 0.61 to 0.83 s, so it
missed 0.35 s: on that machine most of the time is now spent after the takeover.

A thread that woke every 5 ms for an hour was over 20 ms late 17 times, over 50 ms twice, and 109 ms at worst. It had a scheduling group to
itself, so the log's thread, which shares one with the node's workers, may fare worse.

A quarter of the simulation's seeds use 200 ms, and a quarter 300.

## Why the default of 0.4.0 was 300 ms

The bar is an hour on busy 4-core hosts with no false takeover, and the runs above are a quarter of that, at a quarter of the peak rate. So 300 ms was
made the default before the [independent check](../docs/internals/check.md), to be taken back if that saw a false takeover. It saw none, in an hour of
faults over three clusters of 4-core hosts and in 40 calm minutes on a fourth. An unbroken hour has not been run.

Only 200 ms could meet the target of 350 ms, but it leaves too little slack. A 109 ms pause
is within a factor of two of the shortest lease. At 200 ms a commit of 110 to 140 ms also parks the holder, which resets the connections
that have unacknowledged bytes, and a holder has 60 ms to park, which at the rate above covers about 15,000 sockets.
Set 200 on dedicated hosts with quick disks, and watch `parkings_total`.

## The lease at 200 ms

At 300 ms the epoch began after 0.34 s, and the target for the first forward is 0.35. No work after the epoch could make up for that.

### An hour on overloaded hosts

Two clusters of separate 4-core virtual machines ran side by side for 3,630 s, with 4,000 channels, 420 payments a second, no fault and the lease fixed at 200 ms. On each host four other
services kept every core busy, with bursts of 16 more processes: a load average of 10 to 20, and 2 to 6% of the time withheld. That starved the workers, so it is worse than a host in use.
The clusters differed in one thing, the priority of the thread that renews.

| That thread | False takeovers | Parkings | Parking took | Its longest pause | Renewals with under 120 / 90 / 60 ms left | Through the node, p50 |
|---|---|---|---|---|---|---|
| Ordinary | **2** | 7 | 9 to 46 ms | 99 ms, and two that killed it | 656 / 39 / 10 | 0.5 s |
| Real-time | 0 | 5, in three bursts | 7 to 9 ms | 68 ms | 18 / 12 / 6 | 1.9 s |

Every safety count was 0, and no payment was failed. With the priority, the margin against a false takeover is the lease less that pause and a renewal: about 100 ms.
There was none against parking, because commits took up to 171 ms on a store of ordinary priority. So two rules were added after these runs, and both only lengthen the lease, to the 300 ms of 0.4.0:

- for an hour after a renewal that comes with under 90 ms left. The first came at minute 7, and the parkings at minutes 33 and 36;
- always, if the priority is refused.

A noisy host thus gets the old lease, and misses the target of 0.35 s. No hour was run with these rules. We did not trace why the second cluster's payments were slower. The priority
does not seem to be the cause: at 2,000 a second on four cores of a loaded machine, three runs each in turn took 1.54 to 1.59 ms of CPU an attempt and 63 to 84 ms at p50 with it, and 1.50 to 1.58 and 76 to 90 without.

### Where the time goes

Milliseconds from the loss of the host, with `host-loss.toml`'s peers on an idle machine of 32 cores. The node's steps are from two traced takeovers.

| Until | At | The least possible |
|---|---|---|
| The store has a new leader | 110 | Within the lease |
| The lease, 1% and the margin have passed | 222 | 222 |
| The swap is committed | 228 to 237 | One commit more. A standby looks every 5 ms |
| The state is split among the workers, which listen | + 5 | 0, if the standby kept it split |
| Each worker has made its first turn, and dialled | + 9 to 21 | |
| The first hubs have shaken hands and reestablished | + 17 to 20 | Four round trips of 2 to 3 ms |
| Their first offers arrive | + 23 to 38 | One commit and one round trip more |
| The first forward | + 70 to 90 | Three commits and four round trips more: about 270 in all |
| The last peer is connected | + 330 to 345 | |

The offers that waited out the outage arrive with the first, and share its commitments. Keeping the standby's state split would save 5 ms, and was not built.

### Each change

Seconds, over three or four host losses in one run each. The first row is from [0.4.0's benchmarks](benchmarks-0.4.0.md), and the second from a machine with a load of 13.

| Change | New epoch | First forward | 99% of channels |
|---|---|---|---|
| 0.4.0 | 0.34 to 0.35 | 0.41 to 0.44 | 0.58 to 0.67 |
| A lease of 200 ms | 0.231 to 0.271 | 0.302 to 0.341 | 0.51 to 0.59 |
| And the two fixes below | 0.231 to 0.237 | 0.307 to 0.322; 0.304 to 0.327 | 0.45 to 0.47; 0.46 to 0.53 |
| Those, and a head start of 40 ms for 70 | 0.229 to 0.235 | 0.307 to 0.356 | 0.44 |
| **Those, and a head start of 100 ms** | 0.228 to 0.235 | 0.303 to 0.310 | 0.49 to 0.51 |

- **The wait for the lost host's mark began twice.** The store's election brings the dead holder's last head, about 110 ms in, and a new head is doubted afresh. The 150 ms
  that a silent host is given then ended after the lease, in three takeovers of four. It now counts from the first unanswered question. This moves only the epoch.
- **Peers with no address took places in the pacing of dials**, a quarter of them here. This moves only the last column, by up to 60 ms.

`internet.toml` had its first forwards after 0.485, 0.458 and 0.386 s. A crash's epoch still waits about 0.14 s for the kernel to tear the process down. With a floating address
the parent could release once it has removed the address, but connections to the chain and through a proxy do not use it, so we did not.
