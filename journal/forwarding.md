# Forwarding exactly once across shards

## The problem

A forward touches two channels, which usually belong to two worker threads, and a takeover can cut
the log between any two records. The successor must neither drop an accepted payment nor offer it
twice. A second offer is the expensive mistake: the next peer can claim both with one preimage.

## Options

| Option | Log cost a forward | Why not, or why |
|---|---|---|
| One transaction over both channels | none extra | Needs a lock on two shards for each step of each payment, and the two channels' steps do not happen together anyway. Not built. |
| Log "handed over" on the incoming side | one record | A cut between that record and the offer leaves a payment that neither side owns. It needs the next option's bookkeeping as well. Not built. |
| The outgoing HTLC names its source; the successor forwards every locked-in HTLC that no outgoing one names | about 12 bytes | Built first. Wrong by itself: see below. |
| The same, and the outgoing channel keeps each outcome until the incoming one has logged it | about 30 bytes | Chosen. |

The third option fails in one window. The outgoing HTLC is irrevocably failed and leaves its
channel; the mail to the incoming shard is still on its way; the host dies. The successor sees an
unanswered incoming HTLC and no outgoing one, and forwards again. We checked that the tests see
this: with the kept outcomes left out of `resume`, both "takeover after any step" tests fail with
the receiver holding the same hash twice.

The starting design kept the outcome until the incoming HTLC was irrevocably removed. We drop it a
round trip sooner, when the incoming side has *logged* it, because a settlement is durable in the
channel from that moment whether or not the peer is connected.

## What is not logged

- **Disconnects.** The starting design made them events. Our updates leave only with their
  signature, and the peer's are logged only with its signature, so nothing durable changes when a
  connection ends. The log holds only whether a peer is *absent*, written when its wait runs out.
- **Queued forwards and refusals.** A forward that was never signed has left no trace, so a successor
  decides afresh. It may forward what its predecessor was about to refuse; both are right.
- **The outgoing onion.** Two copies are 2,732 bytes, against a budget of 3 KB a forward. It is
  logged once, peeled, with the incoming HTLC, and `resume` gives it back to an outgoing HTLC that may
  need retransmitting.

## How long a payment waits for a peer

The first version failed a forward at once if its peer was absent. That was a wrong guess about
what "offline" looks like from outside: a peer that has just come back is some four round trips into
its handshake when payments for it start to arrive. Such forwards now wait 3 s. A peer that hangs up
gets 15 s, and one that lost its connection through the node's own takeover or parking gets the
configured 90 s. The clock for all three runs only while the gate is open, so that a long loss of
quorum does not fail every waiting payment at the moment it ends.

## A forward whose incoming channel closes while it waits

The incoming channel was checked only as the forward left it, so one that then waited for its peer was
offered on after a close. If it was dust, the node paid and could never collect.

| Option | Verdict |
|---|---|
| The incoming shard fails it | Only the outgoing side knows whether it was signed |
| The incoming shard recalls it by mail | A new letter, and a search of the queues; an offer can still pass the letter on its way |
| **The directory says which channels are open, and the outgoing side asks as it offers** | Chosen, and the only one built |

The directory hears of a close before the log does. That is safe, because all that follows is a refusal,
which is right for any unsigned forward. An HTLC with an output is refused too: claiming it would cost
more than its fee. One that was signed before the close must still be retransmitted, so it can reach its
receiver after the close.

## Checkpoints inside the log

The starting design had checkpoints as separate keys, with the head committing to their set. We
log each channel's image as an ordinary record and move the log's start past the old ones. The hash
chain then covers checkpoints for free, standbys and cold starts need no second code path, and a
load is one range read. The price is that idle channels are written again in each round. A round
starts when the log is four times the last round's images, which bounds that at a quarter on top.

### When a checkpoint starts

The rule in 0.4.0: at twelve times the size of the state, within 16 to 96 MB, or at four times if that is more.
With a `store.quota_mb` under 768, the 96 MB become an eighth of the quota, but at least 48 MB. On a slow store
the log may grow four times as long, and it keeps under 3/8 of the quota where the state allows.

Behind a backlog the images would repeat every waiting onion, so a checkpoint waits until the backlog has
passed, or the log has reached 96 MB or an eighth of the quota. While a whole batch waits to be written,
images are at most a quarter of the new records.
