# core 3: faults within a backlog take forwarding past 10 s

Rank 2. Open. The attempt was on one part, the time that it takes to notice a cut uplink.

**Found** by the independent check of 0.5.0, whose author is a model.

**Showed.** 99% of channels took up to 19.1 s, of which 4.9 s passed before a cut-off active handed over.

**Cause.** That time is the evidence that a handover asks for:

| Part | Seconds |
|---|---|
| Until the next test begins | up to 0.5 |
| A test that still heard a peer does not count | up to 0.5 |
| Six failed tests, beside a standby's good ones | 2.5 |
| The last one's wait for an answer | 0.95 |

That makes 3.45 to 4.45 s. A test during which the active parks is void, and adds to it.

**Attempt.** Less evidence, on the three hosts in virtual time of `crates/succession/tests`:

| `CONVINCING` | Hands over after | The other tests |
|---|---|---|
| 2.4 s, as it is | 3.45 s | Pass |
| 1.9 s | 2.95 s | Pass |
| 1.4 s, three tests | 2.45 s | Pass, with nothing to spare for a cut of 1.5 s |
| 0.9 s, two tests | 1.95 s | Two fail, one because peers that leave all hosts move the lease |

So one second can be had, and then any loss of 2 s costs a takeover, whose resets do not get out. That would not have brought the runs of 18 and 19 s near 10 s, and further takeovers
within a backlog are what made those long. It was left as it is.

**On one machine,** set up as in [core 6](core-6.md), with the workloads of `experiments/resumption`. The worst fault's 99% of channels, in seconds:

| Workload | The lab's limits | Shipped limits |
|---|---|---|
| `seed-10634.toml`: the two partitions, 9 s apart | 5.0 | 4.5 |
| `seed-10603.toml`: 90 s around the worst case | 8.6, 7.0 | 8.7, 5.0 |
| `interrupted.toml`: `backlog.toml`, a cut uplink 1.5 s into it, and a crash 6 s later | **13.6** | **13.9** |

The first two are no sign of a fix. They are excerpts, timed by the lab and not by the check, and the second lacks the handovers and piles up 12,500 payments where the original had 29,600. Neither seed was run whole.

**What bounds it.** In `interrupted.toml` the cut stops forwarding for 3.6 to 3.9 s. The last successor then needs 6.5 to 7.6 s for what is left, with every peer to reconnect.
A further fault does not restart the clock, so no one part can be cut by enough. Nothing more was tried.

One later run of `interrupted.toml`, on the lab's limits and a busy machine of 32 cores, took 11.6 s. Shortly before 0.9.0 it took 13.4 s on 16 quiet cores: it has no floating address, and so no [streams](../logged-streams.md).

**Why less evidence is no fix.** A cut's length is not known as it begins. A handover in a backlog costs the 2 to 3 s in which every peer reconnects, so handing over sooner than that loses as much on short cuts as it gains on long ones.
In `interrupted.toml` it could also gain only the work of 1.5 s, since the crash comes 7.5 s into the clock whatever the node does: about 12.4 s for 13.9, by arithmetic. A build with two tests was made, and found no quiet machine.
No design keeps 10 s for any number of faults, since five takeovers 2 s apart leave no time for a payment. Only resuming connections in mid-exchange would make each cheaper, which is [core 15](core-15.md).

**Test.** `a_cut_is_noticed_soon_enough_to_leave_time_for_a_backlog` is expected to fail.

**In routed zones** [the check of 0.7.0](../independent-check.md#what-it-found-in-070) saw 16 to 32 s, on a busy machine. Once, a handover came 1.7 s after the host with the address had lost its peers,
and the first new payment took 10.2 s. The handover restarts that host's instance, which may begin its tests again. That is a guess, and no test shows it.
