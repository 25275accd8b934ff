# Our own channel state machine

## The problem

A standby must take over a channel in the exact state that the active last committed, at once, and
be able to prove it. Trials with LDK 0.2.9's `ChannelManager` as the node, made before this code,
showed that it cannot serve:

| | 4,000 channels | 16,000 |
|---|---|---|
| The manager, written whole under one lock | 14 MB, 28–45 ms | 56 MB, 117 ms |
| Reading it back (it cannot be kept hot) | 0.5–1.0 s | 2.7–4.1 s |
| Reconnecting all peers | 1.2–1.6 s | 35 s |

A manager one forward stale force-closed two channels, and replaying inputs into a twin diverged.
So we wrote BOLT 2 ourselves, as decisions that emit events and one `apply` that folds them. The
design that lost is kept as a benchmark, in `lab/hub`.

## Decisions

Only the chosen side of these was built. The alternatives' costs are arithmetic, not measurements.

**Log at signatures, not at updates.** BOLT 2 forgets unsigned updates on a disconnect, and a
takeover is a disconnect. So the peer's updates are logged with its `commitment_signed`, and ours
leave only together with ours. There is no holding cell and nothing to roll back, and a
retransmission is the same function as the first transmission.

**A stage on each HTLC, not a log of updates.** An HTLC passes through five stages in order, and
each commitment holds a contiguous range of them. All five commitments that matter come from one
table of ranges in `channel/view.rs`. Fee rates need no stages: the funder's commitment takes the
rate that the fundee's has.

**Check the peer's updates when it signs.** What a peer can afford depends on which of our updates it
had seen. At the signature that is known, and the check is one pass for a whole batch. Our HTLCs
that may have crossed its updates are left out of the fee that it must cover; counting them would
close an honest funder's channel when it is near its reserve.

**Our own small parts where LDK's do not fit.**

| Part | Why not LDK's |
|---|---|
| Secret store | Always 1,960 bytes, more than the rest of an idle channel. Ours is 32 bytes for each set bit of the count. |
| Onion peeling | `peel_payment_onion` does not return the shared secret when it refuses a payload, so the payer could not be told why. |
| HTLC scripts | They take the 32-byte hash. A penalty needs only its 20-byte form, kept for ever. |
| Commitment builder | See [commitment-crypto.md](commitment-crypto.md). |

LDK still parses every message and builds the closing transaction.

**Keys stay compressed.** Parsing one takes 3.5 µs and a channel stores 13, so parsed keys would add
2.3 s to loading 50,000 channels.

**A stop is lifted by an agreeing reestablish.** A peer that claims without proof that we are behind
could equally have agreed from the start, so lifting the stop gives it nothing new. What remains is
a cost of never broadcasting in doubt: a peer can make the claim and sit on an HTLC, and we cannot
enforce it until an operator vouches for the state.

**Gossip is a catalog signed on demand.** Signing 50,000 channels' announcements and updates takes
three signatures each, about 3 s, which a takeover cannot pay. Shards list unsigned contents, and
the first reader signs. One shard serves another's listing, so it logs an empty item first: its
output then waits for the other's commit too.

## Figures

On a loaded machine (load average 70 to 110 on 32 cores).

| | |
|---|---|
| Events for one unbatched forward, half of them failing | 2,555 B, of which the onion is 1,366 |
| An idle channel's image | 670 B new, 842 B after about 4,000 commitments |
| An idle channel in memory | 1,340 B |
| Decoding 50,000 images on one thread | 115–290 ms |

A downstream failure is logged twice, with the outgoing channel's signature and with the incoming
channel's settlement, at 292 bytes each. Each signature from the peer also logs 64 bytes for every
pending HTLC, so a hot channel costs more for each forward than this.

## What the tests found

Against stock LDK, in both roles, 3,000 random runs of 1,500 steps each found no fault in the
channel code. We had expected fee changes that cross HTLCs to close channels. We had read LDK's
`validate_update_add_htlc` before writing our offer rules, and one thing in it matters: an LDK funder
closes on any HTLC, even dust, that finds it below its reserve plus the commitment fee. We refuse to
offer in that state.

The faults were in the harness:

- Both channels had one short id, so LDK refused every route, and the first runs "passed" without a
  payment. The byte budget passed at 1 B a forward. It has a lower bound now, and sends must succeed.
- Seeds 370, 1526 and 2356 ended with payments pending. LDK's timer had ticked twice while it awaited
  an answer, so it hung up during the last drain, and the harness did not dial again. It does now,
  and those three pass with their checks unchanged. The other seeds were not all run again.

To see that the tests can fail, we retransmitted `revoke_and_ack` always first. The test for that
order failed, and so did both takeover sweeps and the random runs.

No implementation but LDK has been tried.
