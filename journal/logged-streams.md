# Logging every turn of a session

**The problem.** A takeover kept only sessions [at rest](session-resumption.md), and a busy session seldom is. With 80% of
the traffic on eight exchanges, a zone's loss ended under 1% of the connections, and all eight of theirs, which carried
95% of the payments. No tuning of rest could mend that: see [core 15](bugs/core-15.md).

A prototype without channels had shown the way: hold ACKs until input has committed, and log output before it leaves.
[The model](stream-model.md) then corrected its rules for old stores. [Streams](../docs/internals/streams.md) describes
the result, and [where the time goes](where-the-time-goes.md) has its figures beside those of 0.8.0.

## How output is logged

| Option | For | Against |
|---|---|---|
| Plaintext, with signatures and onions made again by the successor | By arithmetic, 20 to 50% more log. Signing overlaps the commit | Any difference in a remade byte reuses a nonce. It needs digests, versions of the encoding, and a reset on a mismatch |
| **Ciphertext, as it goes on the wire** | Nothing is made twice, so no release can differ from another. Trimming is by bytes | It doubles the log: 11.3 kB an attempt in `zones.toml`, against 5.8. Signatures are made before the append |

The second was built first, because it is the one that is plainly safe. [A third form](stream-output.md) has replaced it. The
largest parts to refer to, and not to copy, are the onion of each outgoing HTLC, an unsigned `update_add_htlc` that
`Accepted` then holds again, and attribution data.

Gossip was the exception. Each subscriber gets the same megabytes, so beyond an allowance only the length was logged.
The successor then needed the peer to have those bytes already, which is what a rest needed of all output. The limit was
first 2 KiB a turn and no more, with the room for all sessions divided evenly among the workers. [One run](bugs/stream-with-a-hole.md) then lost 33
sessions to unlogged output. Both limits were widened, and each case is now logged at the level `debug`. That showed gossip for new subscribers, which was still far beyond them.

## What a successor needs besides bytes

| Option | Outcome |
|---|---|
| New events for a channel's unsigned updates | Not built. They would enter the channel's image, partial checkpoints and every reader of events, for state that dies with the connection |
| One memo for the session, logged whole when it changes | Not built. 483 updates that come one by one would log 170 MB |
| **Notes that the transport keeps for the worker, and logs by difference** | The shard lists them afresh for each turn that touches the peer, so nothing has to be told when one ends. The peer's messages are kept as they came, and a successor simply reads them again. That also repeats a preimage whose mail was lost |

Whatever has no note yet *withdraws* the session, as ending a rest did. That made it possible to land the parts one by
one. Closes and reconnections were withdrawn at first. They cost one more kind of note, and matter because one closing
channel of an exchange would otherwise expose its other nineteen for as long as an HTLC is held.

Openings, queries, early `announcement_signatures` and doubt came last. Doubt needed nothing: a channel that waits for
`channel_reestablish` has a note that says so. A query by short ids is noted whole and answered from its start, since a
note of what is left would be logged again at each step.

An opening is not carried on but refused, which keeps the connection and the payments on it. Carrying it on needs its
key in the log. On an old store a peer could then fund a second channel with keys whose secrets it has seen.

## Sending again

| Option | Outcome |
|---|---|
| Restore the socket at the first logged byte, and write the output again | Not built. The kernel drops segments that acknowledge what only its predecessor sent, so the tunnel would have to lower incoming ACKs too |
| **Put the output in the restored socket's queue as sent, and send a copy by a raw socket** | The kernel accepts any ACK up to the logged end, and is the backstop for loss. The copy is also the probe, so most peers get one packet |

Two things followed from the second, both found by reading the kernel's source and not by a failure:

- An ACK of that queue may echo a predecessor's timestamp, 17 minutes back. Linux would take that for a round trip. The
  tunnel blanked such echoes, until a longer leap [did the same](floating-streams.md).
- Raw segments and the kernel's have two clocks, and a peer drops a timestamp that has gone back by 2 ms. The tunnel
  keeps them in order.

One was found by a failure. The lab tells who made a packet by its time to live, and raw segments had a fixed one, so it
took the successor's copies for a superseded host's. They now have the host's, as the kernel's do.

## The ACK that follows a commit

The prototype made this ACK itself, and had to guess the timestamp to echo. Here the tunnel keeps the header of the
kernel's last lowered packet, and sends it again as the limit rises. If the kernel has not acknowledged yet, as when it
expects an answer, nothing is owed and no packet is added.

## What a relay replays

| Option | Outcome |
|---|---|
| All packets of the last 3 s, as in the prototype | Not built. That is about 12,000 packets at 400 payments a second, or a quarter of a second of the tunnel's thread. On an old store it would also feed in input that the lost history had acted on |
| **Only data that it has seen no ACK for** | A copy is then just an early retransmission, so it needs no rule of its own, except that it is no evidence |

That gives up one gain below level 4: input that a crashed instance had acknowledged and not logged still ends its session.

## How it was tested

Each of seven mutants of the transport failed at least one of its tests on real kernels: no hold, no replay, no logged
output, no trial, no allowance, no image, and unproven bytes that pass for proven. An eighth, which logged all gossip,
survived until a test was added for it. With LND 0.21.2, 60 takeovers of seven kinds ended no connection and failed none
of 1,154 payments.

## What is left

- IPv6 peers are outside the tunnel and [the detour](floating-streams.md), and reconnect after a takeover. They have [since been added](ipv6.md) to the tunnel.
- New output waits a round trip and a commit for evidence. The model shows that no successor may skip that.
