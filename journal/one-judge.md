# One judge, and grey hosts

## The problem

Five parts decided whether a host reaches the peers, each with timers that only comments tied to the others'. None of them saw loss. On 0.8.0, `grey.toml` added 14.3 s to the median payment
and 48.7 s at p99: a host that lost a fifth of its packets kept the address, and one that could only listen kept it for 3 s.

## The structure

`Judge` holds all evidence and gives a `Verdict` for each host. `place` is pure, and returns the handover and the barred entries. `timers.rs` has the waits, with their relations as constant assertions.
`picket-entry` keeps only what a packet needs at once: whether a relay is silent, narrow or stopping, and the steps of a move. The judge runs on every instance, so a standby knows which host to name as [heir](asking-early.md), and whether to let the other go first.

Every older rule was kept, and the tests of those in virtual time have their old expectations. **The aim of fewer lines was missed:** without their tests, the files for this job went from 3,006 lines to about 3,300. The new evidence
needs more than the merging saved. We had expected streams to let the back-off's special cases go. They cannot, while a cluster below level 4 or without a shared address still loses connections at each takeover.

## Finding loss towards the peers

Only the last row was built.

| Evidence | |
|---|---|
| The regular tests | One knock twice a second. A failure takes 0.95 s to show, and 0.4 s more to reach the active |
| `TCP_INFO` of the 16 watched connections | They are the largest, and need not be busy. With anycast it cannot name the host |
| The share of sent segments that are repeats | New output dilutes it, so a cut shows only at the far peers' timeouts |
| Repeats against receipts, in the tunnel | Quick, but a fault that all hosts share looks the same, and so do a parking and a busy machine |
| **The same, as a suspicion. A hearing at all hosts decides** | Two independent signs. It runs while the suspicion ripens, and so costs no time |

A hearing knocks twice at each peer, so it needs no baseline: a peer that is away answers neither knock, and loss shows as peers that answer one. Without the demand that the witness be clean,
two hosts that both lose a fifth each way would differ enough in about one hearing of ten, by arithmetic.
A witness that was allowed one lost knock was still lucky about once in a thousand hearings, and the simulation moved the address under shared loss. It must now lose none if the third host shows loss.
That leaves about one hearing in ten thousand, at one every 5 s.

## Finding loss between hosts

Greetings go 40 times a second anyway, so their gaps are the measure, and each relay passes on its own host's counts. A host is blamed only if the link between the other two is clean.
A run of lost greetings counts as three, so one pause or restart is no loss, and two within 1.2 s are.

The first version reported a silent link as clean. When all links were dark for 300 ms of each second, the active then read the others' stale zeros and blamed itself. The simulation found that.

## What moves quickly, and what does not

Only lossy links move the lease on half a second. A lost uplink or source holds up no payment behind relays, so haste would gain nothing. Slow links still need 5 s, because a busy host looks the same, and a handover adds to its backlog.

## The simulation

`lasting.rs` now has random loss and darkness for 300 ms of each second, towards the peers or the cluster, which never heal. The judge, the links and the relays are the production code, and TCP is modelled.
A grey fault is struck beside any other, and both the lease and the address must leave for good. One dead peer, 1% of loss, and loss towards the peers that all hosts share move nothing.
Where all links between hosts lose a fifth, the address may move once, to the active's own host.

## Results

`grey.toml` at full size, one run each. Cells are the added wait in seconds, at p50 / p99. The limits are 0.3 / 3.5 for payments and 2 / 3.5 for the sample of channels.
No machine was quiet, so **these guide and are no figures.** The first had 16 cores, of whose time its host withheld a third. The others were barely optimised, at a load average of 100 to 200.

| The host | Build | Payments | Channels |
|---|---|---|---|
| Loses a fifth, to peers | Without copies | 0.06 / 1.57 | 1.50 / 2.36 |
| | With | 0.06 / 1.75 | 1.45 / 2.16 |
| | And a hearing of 200 ms, not 250 | 0.00 / 1.79 | 1.52 / 2.26 |
| Loses a fifth, to the cluster | Without copies | 0.21 / **5.43** | **2.42** / 3.07 |
| | With | 0.07 / 2.72 | 1.50 / **3.58** |
| | And the shorter hearing | 0.00 / 3.49 | 1.85 / **4.49** |
| Can only listen | Without copies | 0.15 / 2.27 | 1.95 / 2.53 |
| | With | 0.00 / 2.04 | **2.10** / 2.55 |
| | And the shorter hearing | 0.00 / 2.00 | 1.97 / 2.45 |

In all three, no connection ended, and no payment failed or waited 10 s. The address was requested after 0.42 to 0.66 s. A fourth run, on a machine whose host withheld about 60%, fell behind before its first fault. Its control run had a takeover, and the lab counted 18,932 payments as lost, because they were [still open when the drain ended](bugs/starved-run-counts-losses.md).

One later run of an optimised `76458b67` had 16 cores, while other tests ran on the other 16. It passed: 0.05 / 1.56, 0.02 / 1.53 and 0.02 / 1.90 for payments, and 1.43 / 1.83, 1.30 / 1.84 and 1.73 / 2.64 for channels.

**Copies.** When the active's host had the address and lossy links, the lease left in 0.7 s. But the successor then checked and served every connection across that link, for as long as the move took.
So each packet now crosses a lossy link three times during a move. The last build also repeats what a relay gives a successor, with no gain seen.

**No run passed all limits.** What stands in the way is the tail of the second fault, in which the slowest payments are between exchanges and the slowest channels all wait alike. In the last run the epoch came at 0.86 s, half of the sessions were probed only
at 1.33 s, where a sound link takes 0.15 s, and the address moved at 1.70 s. A likely cause, which was not traced: a segment that is lost just after the takeover waits for a restored socket's first timeout, which knows no round trip.

In the simulation, with 30 seeds each, the address or the lease leaves after 0.40 s for a host that can only listen, 0.43 to 0.68 s for a fifth lost to peers, and 0.23 to 0.98 s for a fifth lost to the cluster.

A trial with the real 0.8.0 on one and on two hosts, behind a routed address, froze each host while it had the lease and the address. A payment passed after 1.26 to 1.51 s each time. No test keeps that. A host of 0.8.0 takes no part in a hearing, and so is blamed only by the slower rules.

On `2df84fc2`, `grey.toml` [passed three runs of three](where-the-time-goes.md#the-hard-cases-now) on a quiet machine. The rules for [a segment](bugs/lossy-active-on-a-segment.md) and for
[dark fixed entries](bugs/quiet-neighbour-keeps-an-entry.md) have since added about 100 lines more.

## What is left

- [One segment](bugs/lossy-active-on-a-segment.md) has rules of its own. Behind a proxy and at the hosts' own addresses, giving up an entry ends its connections, which was not weighed against living with the loss.
- With no peer to knock at, no hearing can blame a host.
- With a host down, a lossy link does not show which end is at fault. The address goes to the active, and the lease stays.
- A successor forgets which entries were avoided.
- With anycast, narrow connections count against no host, since the workers do not know where each enters.
