# Overload, full channels and a plainer line

## The problem

- At 4,800 payments a second on [separate machines](separate-machines.md#the-rate-on-the-embedded-store), the node went on
  accepting until 129,000 HTLCs were pending, and completions fell from 3,100 a second to 1,470.
- A freeze with 18,600 payments in flight failed back 152 accepted ones.
- The [line for backlogs](backlogs.md) had stages, leads, an express lane and a limit on unanswered signatures. It let a
  revocation wait unlogged for 0.4 s, and had never been compared with a plain queue on a quiet machine.

## How we measured

`experiments/overload/switches.patch`, on `4437894`, puts each change behind a switch, and `trial.py` beside it makes the
workloads. The machine was a quiet one of 32 cores, with all three hosts and the peers on it and the lease at 500 ms.
The freezes were shortened to 12 s. They and `backlog.toml` ran two at a time, on 16 cores each, with the node kept to four.
**There is one run for each figure, and the code as it landed was not timed again.** It differs in three ways:
no forward waits for room once the allowance is spent, a job's own wait counts in the lag, and batches may take twice the
resend time, where the trial had one and a half.

## The floor

Signing takes 17 µs, verifying 30, peeling an onion 53, and a commitment's keys about 100 ([source](commitment-crypto.md)).
At best a backlog crosses each channel in three commitments each way, or 0.8 ms a channel, and an HTLC above dust is signed
and verified once on each of its two channels. For `backlog.toml`'s 27,000 payments on 4,000 channels that is 6.5 s of one
core, or 1.6 s on four, without handshakes. We take 9 s. The peers check five of our signatures for each payment, where
this floor needs about two, because payments end at different times and each commitment covers all that are pending.

## A plain queue

Seconds until 99% of channels, then our signatures for each attempt. "Uneven" is `freeze-even.toml` with `zipf = 0.8`.

| Line | `backlog.toml` | Uneven freeze | `freeze-even.toml` |
|---|---|---|---|
| Stages, express lane, limit on unanswered signatures | 9.3, 9.5; 5.8 | 10.9, 11.0; 5.6 | 10.9; 5.6 |
| In order of arrival, with that limit | 9.1; 5.1 | 9.1; 4.9 | 10.1; 4.9 |
| **In order of arrival, without it** | 8.8; 5.2 | 9.5; 4.9 | Not run |

The plain queue was faster every time, and the first forward came no later. The stages had been tuned to when payments are
*offered on*, but a payer waits for the settlement. They went, with the waiting revocation and six constants. The limit made no
difference that one run can show, so it went too. It had saved signatures when the peers were the bottleneck, which these runs
did not test. The freezes' first forward came after 5.5 to 6.2 s with any line: their slow disks lengthen the lease first.

## Waiting for a slot

The uneven freeze failed back 400 payments, since its hottest channels get more than 483 at once. With forwards waiting for
room it failed none, in three runs, and took as long (10.9 s, then 11.0). The lab's `failed_by_node` excuses a full channel,
so only the fault's own count shows this.

Waiting at all times would make payers wait on a channel whose slots are held for hours, where a quick failure lets them try
another route. So forwards wait only within 10 s of a takeover, a slow commit or a line that was 250 ms behind. Limits on dust
and on the amount in flight pass in the same way, and are treated alike. A peer that returns later than that, to more
forwards than it has slots, still sees the rest fail.

## Larger batches

A batch could grow only as far as it would commit in three quarters of the resend time. A store that needs about that for any
write was held to 256 KiB, where it most needs more. Passing the resend time costs only probes: a large write is copied only
once one shows it missing. We reproduced the collapse with 24 ms added to each sync, 4,800 offered and the node on eight cores.

| | Completed a second | Through, p99 | Store | Drain |
|---|---|---|---|---|
| Before | 1,014 | 6.8 s | 396 MB | 11.5 s |
| Batches up to 60 ms, and the plain order | 4,519 | 0.6 s | 152 MB | 2.5 s |
| Shedding and the plain order, with the old batches | 2,247 | 2.7 s | 235 MB | 4.5 s |

We chose twice the resend time, which is 48 ms at a lease of 300 ms. It stays under the time at which the store counts as slow.

## Shedding

| Option | Why not |
|---|---|
| Keep the revocation back, so that the peer stops offering | The same signature carries its failures and its acknowledgement of our forwards, so payments would stop ending too |
| A fixed limit on pending HTLCs | Held payments cost nothing, and a limit that suits the cores is too high for a narrow log |
| Shed whenever the line is behind | It would fail the backlog of every outage |
| **Shed by the line's lag, once an allowance is spent** | Chosen. The lag shows any bottleneck in the node or the log |

Only the last was built. A shed offer is still verified, peeled and signed for, but its onion is not logged and it never
reaches a second channel. The allowance of 40,000 is a minute's payments at 400 a second and a burst of 16,000.

At 6,000 offered on four cores, 2.3 times what they complete, with a host lost after 20 s:

| | First forward | 99% of channels | Completed a second | Failed back after the fault | Memory; store | Drain |
|---|---|---|---|---|---|---|
| Before | 5.7 s | 20.1 s | 2,614 | 3,900 | 352; 410 MB | 16.5 s |
| Shedding, and the plain order | 2.5 s | 12.0 s | 2,657 | 56,000 | 278; 268 MB | 8.0 s |

**That misses 10 s.** A successor starts with a whole allowance, which four cores need about 12 s to clear, and
`backlog.toml` needs most of it. A smaller one for a successor whose predecessor was shedding is untried. We did not run the
plain order without shedding here, so the gain is that of both. Peers that are slower than the node cause no lag, and no shedding.

## A window for each sender

On the shipped limits, forwards that waited for the wallet's cover caused no lag and used no allowance, so nothing bounded the queue. Those now count.
The runs are of 2,800 offered a second on two cores for each instance, with a crash after 35 s. The machine had a load of 100 to 160 from other work, and the
lab had priority over that. There is one run of each, and both were valid.

| | Overload began after | Incoming HTLCs of one of two workers at the crash | Completed a second | First forward | Channels, p50 / p99 |
|---|---|---|---|---|---|
| A window for each incoming channel, waits of a second, and a successor that inherits overload | 30 s | 17,000 | 1,137 | 3.3 s | 13.9 / 24.6 s |
| **And 16,000 of the allowance without an outage** | 15 s | 7,100 | 929 | 1.4 s | 7.0 / 22.8 s |

That smaller allowance was later [taken back](bugs/burst-is-shed.md). The smaller queue costs a fifth of the goodput, since commitments then cover less. **The p99 barely moves.** Two offers in three must fail at this rate, a busy channel's sampled payment
is among them, and each try takes three turns in a line of about a second. Failing an offer still costs about three commitments, so shedding harder does not shorten the line.

At 1,800 offered, 1,306 completed, and channels took 2.7 / 8.6 s. `backlog.toml` on four cores passed, with 7.4 s and no payment failed.

Not built: keeping back the largest senders' revocations. It slows a sender only once its slots are full, which takes a hub's channel over 3 s, and it stops our own forwards over that channel for as long.

## With errands

The 59 to 66 s in [admission](admission.md#at-full-size) came from three instances on the same two cores. With two for each, `03f8ff0` completed 2,053 of 2,800 a second, and 99% of channels took 4.2 s, in one run.

[Errands](errands.md) moved overload further out, so we tried other windows at 3,150 a second on one core for each instance and 1,800 channels. One run each, ahead of other work.

| The window narrows from a lag of | Completed a second | Channels after a crash, p50 / p99 |
|---|---|---|
| 80 ms | 1,191 | 10.8 / 18.3 s |
| **250 ms, as before** | 2,068 | 3.8 / 15.5 s |
| 700 ms | 1,747 | 6.7 / 18.9 s |
| 1,200 ms | 1,387 | 11.9 / 26.8 s |

We had guessed that shedding sooner would shorten the line. It stayed at 0.4 to 1 s, because taking an offer in and failing it costs over half of a forward. The load ended 13 s after the crash, so
every p99 here says only that the last channels waited for that. A payment that comes over a busy channel is refused most of the time, and each try takes over a second.

At 7,000 a second on ten busy cores the lab's peers were the bottleneck. The node's line was empty, so it shed nothing, and 84,000 HTLCs gathered on one worker.

## Long holds on hot channels: unsolved

With near peers and holds of 1 to 60 s, the peers check 33 of our signatures for each attempt, against 6 on the usual mix.
We ran four variants side by side, which filled the machine, so the figures say little. The node's own part, p50 / p99 in ms:

| As it is | A channel's rest at 0.1 ms an HTLC, for 1.5 | That, and a thread for 12 signatures, for 48 | No rest, and those threads |
|---|---|---|---|
| 6.7 / 82 | 7.5 / 73 | 7.0 / 78 | 7.8 / 84 |

None gained clearly, so nothing changed. A rest of up to 100 ms is reached at 67 pending HTLCs, and remains a suspect beside
the signing itself.

Before these changes, on the whole machine, `peak.toml` passed with 2.2 / 10.4 ms through the node, and `capacity.toml` with
5,004 a second and 37 / 163 ms.

## The constants

As they stand in 0.4.0. [hot-channels](hot-channels.md) and [node-cost](node-cost.md) say how the first four were chosen.

| When | What happens |
|---|---|
| A channel signs over about 650 HTLCs a second | It rests between commitments. A forward waits up to 100 ms |
| A worker signs over 500 updates a second, and so is busy | Each of its channels that has just signed rests, for up to 400 ms at 1,000 a second. A forward waits up to 150 ms |
| A worker is busy, or has a backlog | The log gathers records for about 15 ms before each write |
| A worker is busy, with no backlog | It starts a turn at most every 5 ms, so that it wakes once for many messages |
| A worker has more than its share of 6,000 pending HTLCs | Its channels wait in the line, which stands still while the log is congested. It checks or signs about 128 HTLCs, and then reads its sockets again |
