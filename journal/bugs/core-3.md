# core 3: faults within a backlog take forwarding past 10 s

Rank 2. Open. This file is about one part, the time that it takes to notice a cut uplink.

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

**Test.** `a_cut_is_noticed_soon_enough_to_leave_time_for_a_backlog` is expected to fail.
