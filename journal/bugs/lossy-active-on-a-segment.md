# At a floating address, an active that loses packets stays

Rank 2. Fixed from format level 4. It broke the promised 10 s with one fault, and failed no payment.

**Found** by running `grey.toml` with `entry = "segment"`, and each fault at the active's host.

**Cause.** Loss was measured by relays and their greetings, and a segment has neither. The active left only when its tests happened to look like flapping, after 9 s, or when its lease happened to expire, after 14 s.
The back-off there also began at a minute, as if a takeover still ended connections.

| Evidence | |
|---|---|
| Repeats among the packets of the local device | It sees no answers and none of the store's packets, so it misses the worse of the two faults |
| The kernel's counters for the whole host | The store's traffic dilutes the peers', and the internet's ordinary loss looks the same |
| Greetings over UDP | A new port in every firewall |
| **Hearings, in which the hosts also knock at one another** | Chosen. The others were not built |

**Fix.** An answer from another host that took as long as a retransmission, a test that reached fewer peers than a standby's, or a stall of a large peer starts a hearing. The active hands over if two in a row show that it loses
some of its knocks, and not all: peers that shut it out answer none, and a busy host's kernel answers every one.

The first version looked only at the latest test. A test that loses a knock ends after the next has passed, so the simulation needed up to 16 s. It now needs 2.3 s at the median of 30 seeds and 9.3 s at worst for loss towards the peers,
without the help of stalls, which it does not model. Towards the other hosts it needs 1.4 and 3 s.

One run each at a quarter of the size, barely optimised and at a load average of 60 to 90, so these guide and are no figures. Cells are the added wait in seconds, at p50 / p99.

| The active | Payments before | After | Channels before | After |
|---|---|---|---|---|
| Loses a fifth, to peers | 0.06 / 7.03 | 0.00 / 1.78 | 1.47 / 8.27 | 1.43 / 2.77 |
| Loses a fifth, to the cluster | 1.74 / 11.3 | 0.00 / 1.04 | 1.54 / 10.7 | 0.64 / 1.48 |
| Can only listen | 0.01 / 4.57 | 0.02 / 4.20 | 4.54 / 5.82 | 4.15 / 4.80 |

**Left.** An active that can only listen still needs 3 s of tests. To go by hearings there would let a cut of a second and a half move the lease.

**Tests.** `loss.rs` in `crates/succession/tests/yielding`.
