# How a stream's output is logged

**The problem.** [Streams](logged-streams.md) logged output as ciphertext. That took the log from 5.8 kB an attempt to 11.2, where
the aim was 8.7. And gossip was too much to log for each subscriber, so it left [holes](bugs/stream-with-a-hole.md) that ended up to 60 of
3,208 connections at a takeover. Both have one cause: ciphertext hides that the log has the same bytes already.

## Updates

| Option | Outcome |
|---|---|
| Compress each batch | Not built. An onion comes in one batch and leaves in a later one, and recovery starts at any checkpoint |
| A reference to the HTLC, which each standby resolves as it applies the record | Not built. After a trimmed log the channel's image may come later than the record |
| Everything made again, signatures too, with a digest | Not built. A takeover would sign for each busy channel before its first probe |
| **Plain text, but only the frame's tag for an update** | 21 bytes in place of 1,486 for an `update_add_htlc`. It adds no hashing, since the cipher has made the tag anyway |

BOLT 2 makes a channel keep each update until its peer has revoked, and a peer that has revoked has had the update. So the channel can make
every update that a peer may lack. The successor seals each candidate at the logged place, and takes the one with the logged tag. A release
that encodes an update differently finds none, and resets that peer if it lacks the update. It never sends a second content.

Poly1305 is no hash for one who has the key. That is only the peer, which could so get one of our own updates in place of another, on its own connection.

**A wrong guess.** The simulation first required that every logged update could be made again, and failed at seed 0. Its ACKs travel apart
from its data, so the log still had updates that the peer had answered. The rule is only that the peer has whatever cannot be made, and that held in 1,500 seeds.

## Gossip

| Option | Outcome |
|---|---|
| Slow all gossip to what the log can take | Not built alone. By arithmetic, 1,000 subscribers to mainnet's gossip need 2 to 3 MB a second, which is the whole log again |
| A reference into the graph | Not built. Each host has a graph of its own, and editions are counted afresh after a takeover |
| **Each worker logs a message once, and then its number. New ones are slowed** | Subscribers take turns, so they are at much the same place. A run of numbers takes about 6 bytes |

The numbered messages are in no checkpoint, which would grow by 2 MiB a worker. The worker begins afresh at each instead. A turn that races with
that may name a message which a reader from that checkpoint lacks. It is then a hole for that reader, and never a wrong text, since numbers are not used twice.

Pongs are mostly zeros, and LND asks for up to 4 KB. They are logged as a count.

## What it gained

Without faults, `zones.toml` logged 8.2 kB an attempt over 70 s and 8.6 over 50 s, with the subscribers' catching up. That was on a busy machine. Counters in
the second half of the longer run gave these bytes for an attempt:

| Part | Bytes |
|---|---|
| The peer's commitments, with each peeled onion | 2,200 |
| Attribution data, once as it came and once as it is to leave | 1,850 |
| Our signatures and revocations | 1,150 |
| Input that came ahead of its signature: half frames, and notes | 600 |
| New gossip, for 16 workers | 600 |
| Places, tags and numbers | 250 |
| The channels' other events, and the history | 700 |

The next to take is the second copy of attribution data.
