# Asking for the address without an epoch

## The problem

A lost host's routed address was requested 0.27 to 0.29 s after the fault, because only an active placed it, and the successor first needed its epoch.
That was [most of the gap](where-the-time-goes.md) between the median payment's wait and its limit.

Nothing needs that order. Any relay passes packets to any active, and what a relay may send rests on permits alone. A wrong request costs a move, and no safety.

## Who asks

Only the last row was built.

| Option | |
|---|---|
| Each standby, once it doubts the holder | Two commands race, and the address ends at either |
| The next host in order, by itself | It may be the one that is cut off, and would take the address along |
| Both standbys, once both miss the relay | With arbiters, or with only the tunnel's port cut, the active still serves and cannot hear them. They would steal its address |
| **A relay that two hosts name. Each must miss the relay for half a lease, and also the renewals if the holder is at that host** | Each host names one, so at most one has two votes. With arbiters a probe must have committed, since renewals can go on unseen |

The same rule serves when a standby had the address, which took a whole lease before. A host of 0.8.0 names nobody and claims nothing, so the active's own decision remains.

**A claim is never called off.** If the missed host was only paused, its active adopts the move. A command may already have reached the cloud, and a second one would race it.
So a pause of 100 to 200 ms at the entry now costs a move, where it cost none. On the machines measured for [core 4](bugs/core-4.md), that was one stall in 64 minutes, beside one longer one.

**The lease does not follow the heir.** Making the other standby wait would delay the takeover whenever the heir was not ready. Half of the losses thus leave the address one hop from the active.

## A planned stop

An active that was stopped handed over first, and its relay then waited for the address to leave. So the successor checked its connections through a host that was losing the address.
It now bars its own host, waits until packets arrive elsewhere, and hands over 1.5 s later. It does not wait if no other host can take them, as when all are stopped together.

We first handed over as soon as the move was proved. In one run of `reboots`, on a machine whose host withheld a third of its time, the two reboots of an active then added 0.43 / 1.30 s and 0.13 / 0.88 s
to payments, at p50 / p99. That of a standby, which moved nothing, read 0.05 / 0.56. The likely cause is that the lab's router drops packets for about 50 ms as it switches, and a
successor that inherits those losses has no round trip to time them by. Hence the 1.5 s.

## Results

One run each at full size, barely optimised and at a load average of about 100, so **these guide and are no figures.** Cells are the wait added to payments, in seconds, at p50 / p99.

| File | Fault | Added wait | Limit |
|---|---|---|---|
| `reboots` | Each host in turn | 0.00 / 0.25, 0.00 / 0.43, 0.06 / 0.55 | 0.15 / 0.75 |
| `exchanges` | The host with the lease and the address | **1.52 / 2.90** | 1.3 / 2.2 |
| | The next active, which did not have the address | 0.31 / 1.02 | |

In that first loss the lab's router saw the request at 0.18 s, ahead of the epoch at 0.25 s, where it had been 0.27 to 0.29 s. It asks each host every 20 ms. In virtual time the request is made at 0.10 to 0.125 s.
The second loss shows that a run's later faults can now miss the address, so compare runs by their worst fault. After a reboot of the active, `first_forward_s` read 3.1 s, though settlements never paused for 0.1 s. It seems to wait for the handover, which now comes later.
