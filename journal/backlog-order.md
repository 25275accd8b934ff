# The order of a backlog, and standbys that verify

## The problem

After an outage of 7 to 75 s, the check of 0.4.0 saw 99% of channels take up to 21.7 s on 4-core hosts. The promise is 10 s.

## How we measured

Three virtual hosts of 4 cores and one of 8 for the peers, about 3 ms apart, with `backlog.toml`: 27,000 payments wait. The
lab was attached, with a patch that starts its load at a given time, and each host struck itself by the clock. One more
instance was killed at 11.2 s, which fixes the successor and samples the newest payments as well as the oldest. Times are the
worse sample's, from the quorum's return. For the freezes, a preloaded library delayed two members' syncs.

**These machines are noisy.** One host did 1.0 to 1.5 s of curve work a second from one run to the next, and lost up to a core to
other tenants. In three runs the peers answered slowly although their machine had idle cores, and we did not find out why. Those took
16 to 28 s, came before the limit on unanswered signatures, and are left out of the tables.
Each figure is one run. Trust differences of over 1.5 s, and the counts of signatures.

## Where the time went

The active's four cores were full from the first second to the last. The instance had 2.7 of them. The tunnel, the store's member and
other tenants had the rest. Two thirds of the workers' time was the curve. The peers' machine was a third idle, and the log
carried 5 to 12 MB a second in commits of 18 ms. So it was the node.

## The floor

With LDK's habits a channel needs about four checks and three signatures of ours, and the HTLCs of both directions are in most of
them. A payment above dust is then verified five times and signed three times. For 31,000 payments, 68% of them above dust:

| | Count | Each, on these hosts | Core-seconds |
|---|---|---|---|
| Verifying HTLCs | 105,000 | 47 µs | 4.9 |
| Signing them | 63,000 | 27 µs | 1.7 |
| Commitments' keys and transactions | 28,000 | 200 µs | 5.6 |
| Offers: onion, parsing and log | 31,000 | 180 µs | 5.6 |
| Handshakes and reestablishing | 3,500 | 600 µs | 2.1 |

That is 20 s, or 7.4 s on 2.7 cores, after a takeover of 0.4 s. 0.4.0 made 227,000 verifications and 142,000 signatures. **No order
makes the time independent of the backlog's size:** our first revocation releases all that a peer has held back, and each of those
HTLCs is then in every commitment of its channel.

## Options

`experiments/backlogs/model.rs` plays the exchange with both ends' CPU time. We searched it for an order, and built what it favoured.

| Option | Model | Why not |
|---|---|---|
| In order of arrival | 13.3 s | |
| Preimages ahead of their signature | 13.0 s | Kept |
| Those, and an order by step alone | 11.5 s | A new payment still gets commitments of its own on a full channel |
| Those, and an order by how many payments a job moves for its cost | 11.7 s | |
| Both orders, without early preimages | 11.5 s | A settlement waits for the last step's signature |
| **Both orders, with them** | 9.5 s | Chosen |
| That, and older payments first | 9.7 to 11.3 s | No gain |
| A cap on the HTLCs that we add; newest first; turns by channel | Not modelled | The incoming HTLCs stay in the commitments, so by arithmetic a third of the payments cost three quarters as much as all. The rest then need rounds of their own |

[0.3.0's stages](backlogs.md#rounds-behind-27000) were an order by step, and [lost to a plain queue](overload.md#a-plain-queue) because
payers waited for settlements. Sending `update_fulfill_htlc` at once removes that: the signature that follows can be last in line.

That left the node at about 10 s. Verifying is a pure function of the seed and the message, and the standbys' cores were idle.

| Way to use them | |
|---|---|
| They sign too | The active would wait for them, and need a timeout |
| They verify digests that the active builds | Saves only the signatures, not the keys and transactions |
| **They verify whole commitments that wait in line anyway** | Chosen. Nothing waits for a standby: what it has not confirmed, the active verifies |

The active uses a confirmation only if the commitment and signatures at their turn are exactly those that it sent.

**By itself that gained nothing.** The freed cores signed thin commitments, 180,000 signatures for 95,000, and the peers' machine
filled instead. The model then took 8.9 s. Making jobs really wait gave 8.2 s, and a limit on unanswered signatures 8.1 s.
With slower peers they gave 11.3 and 9.9 s, so we built the limit.

## What each change gains

Seconds until 99% of channels, and our signatures for each attempt. Each row adds to the one above.

| | `backlog.toml` | Signatures | 38,000 waiting |
|---|---|---|---|
| 0.4.0's line | 17.3 on fresh machines, 14.0, 13.6 | 4.6 to 4.9 | |
| The order, and early preimages | 13.3, 13.4, 11.2 | 3.1 to 3.2 | |
| No rests while behind | 11.4, 10.7, 8.3, 11.3, 10.0 | 3.3 | |
| Peers with many channels dealt evenly to workers | 10.2, 11.1, 7.0, 10.3, 10.4 | | 12.0 |
| Standbys verify | 10.8 | 5.5 | 12.8 |
| The limit on unanswered signatures | 9.0 | 3.4 | |
| The lab's peers sign with known nonces | 7.3, 8.7, 7.2, 8.7, 8.0, 7.0 | 3.4 to 3.6 | 9.2, 9.2 |

And with one change taken out of the whole:

| Without | | The whole, on the same hosts |
|---|---|---|
| Early preimages | 9.3 | 8.7 |
| The order, and so the limit | 10.6 | 8.7 |
| The standbys | 8.9; 11.7 | 7.3; 8.7 |
| The limit | 7.8, with 4.1 signatures | 7.3, with 3.6 |
| All four | 14.6 | 8.7 |

**Dealing is not proven.** Without it two workers ran 2 s behind the others, but its gain is within the noise. Three of its five runs also
varied a constant. With 10,000 waiting, the whole took 4.6 s. With the successor killed too, 4 s into the 27,000, it took 9.5 and 8.8 s.
On one machine of 32 cores, busy with other work, `backlog.toml` took 5.3 s against 5.1 s for 0.4.0. With two more takeovers and a floating address it took 3.1 s there, and 14.8 s
in a run where the lab had under three cores.

| Tried, with no gain | Seconds |
|---|---|
| Workers that are ahead leave the cores to those behind | 11.4, 11.2, 11.1, against 11.4 |
| Three workers for four | 10.8, against 10.7 |
| Commits 45 ms apart | 9.7, against 8.3 |
| The line from 1,000 HTLCs | 13.4, against 13.3 |

## The freezes

| | 0.4.0's line | Now | Of that, until the new epoch |
|---|---|---|---|
| `freeze-even.toml`, from the freeze | 11.3, 11.7 | 8.4, 8.2, 8.1 | 3.2 |
| `freeze-16000.toml` | 7.3 | 7.0, 7.0 | 2.9 |

No payment failed. **`freeze-even.toml` still fails its file,** at 10.9 to 11.0 s, because its slow disks are sampled too, 3 s before the freeze.
Those payments cannot end on 500 ms syncs, and the slow commits lengthen the lease, so 6.2 s pass before there is a successor.
The same puts 5 s out of reach for `freeze-16000.toml`.

## A takeover in overload: unsolved at high rates

`capacity.toml`'s mix on the 4-core hosts, which complete about 2,600 a second, with the active killed after 20 s.

| Offered | 0.4.0's line | Now | With a whole allowance for the successor | Pending HTLCs at the takeover |
|---|---|---|---|---|
| 3,000 | 13.8 | 5.8, 9.3 | 6.0, 7.1 | 17,000 to 26,000 |
| 4,500 | | 17.9 | | 28,000 |
| 6,000, from four machines | | 20.4 | 25.7 | 99,000 |

A successor now counts what it inherits against its allowance. At 6,000 that kept the pending HTLCs near 110,000, where they rose to 150,000.
Keeping the order in overload gave 6.8 s at 3,000 and 23.6 s at 6,000, so the line is then in order of arrival.
At 4,500, putting the checks of offers 3 s back gave 17.7 s, and an allowance of 15,000 gave 16.5 s with fewer payments completed. The median channel took 4 to 7 s in all three.

Two things bound it. A shed offer is still verified, peeled and signed for, and stays pending for several rounds, so at 6,000 a second shedding alone
nearly fills the cores. And a quiet channel's payment is shed like any other, and must try again. Sparing a payment if either of its channels has
not forwarded lately is untried.

## The highest rate

Three hosts of 8 cores, with `capacity.toml` cut to 36 s and shared among four or five labs. The active was the same host throughout. Another, which lost a core
to other tenants and committed in 50 ms, completed only 1,750 of 4,000 a second.

| Offered | Standbys verify | Through, p50 / p99 ms, worst lab | Busy cores | Verified by the active, an attempt |
|---|---|---|---|---|
| 4,000 | Only when behind | 103 / 346 | 7.2 | 6.5 |
| 4,000 | Also when busy | 78 / 258; 87 / 260 | 6.3; 6.9 | 3.2; 4.1 |
| 4,800 | Also when busy | 95 / 289 on three labs, and 153 / 1,086 on one whose machine was full; 138 / 498 | 6.9; 7.2 | 3.5; 4.0 |
| 4,800 | That, with rests twice as long | 96 / 310 | 6.8 | 3.9 |
| 4,800 | That, with 70 ms for the standby, for 40 | 92 / 318 | 6.7 | 3.2 |
| 4,800 | That, with 25 ms, and silences of 100 ms | 136 / 1,073 | 7.2 | 5.1 |

**4,800 a second at 250 ms is missed.** At 4,000 the host spent 1.8 ms an attempt, and now 1.6 to 1.7. At 4,800, with larger batches, it spends 1.5, which
puts the roofline of its eight cores near 5,300.
That work has moved to the standbys, and has not gone. What is left on the active is about six signatures, three commitments' keys and an onion for each attempt.
Of the 250 ms, a busy channel's silence takes up to 150.

Help for a shard that is only busy has a price: each signature waits a fixed 40 ms for the standby. On one machine of 32 cores, where the
active has cores to spare, `capacity.toml` gave these p99 in turn, against a limit of 250 ms:

| Standbys verify | With other work beside it | Idle | Idle |
|---|---|---|---|
| Also when busy | **311** | 163 | 172 |
| Only when behind | 172 | 171 | 171 |

Another machine, whose host withheld CPU time, gave 375 ms with the first. We first took that for a plain regression. It looks more as if a disturbance
takes the pending HTLCs past 6,000, where the help begins, and the longer waits then keep them there. We kept the first, since real hosts are
separate and it gains there. Ending the wait when the standby answers is untried, and should cure this.

## The undeclared symbol

The node swapped the processor's SHA-256 into libsecp256k1, through a function that its crate does not declare. A signature took 15.0 µs
with it and 17.2 without, as the best of 101 rounds. That is about 1% of the node's time, so it went.
