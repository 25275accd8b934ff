# Watching the streams

## The problem

A successor that carries a connection on from any point must send some bytes again, and must have all input that was acknowledged. Neither fault shows at a peer.
Its kernel drops a second content unseen, though that content reuses a nonce. An early ACK does harm only if the active dies in the next few milliseconds.

The lab had a rule that no two sockets send at one place. It kept the first kilobyte of each packet with data, and no bare ACK. That rule would refuse a right successor.

## Two contents

| Option | Result |
|---|---|
| Keep every byte | About 3 KB an attempt, on top of the lab's 4.3. Not built |
| A hash for each packet | A repeat is cut at other places, so its hashes cannot be compared. Not built |
| The last 64 KB of each stream | An old store sends further back than that, and ended streams need freeing. Not built |
| **The newest 64 MB of all streams, and the last 8 bytes of each older packet** | **Kept.** A packet nearly always ends in a message's tag, which depends on all of it. Its start would not do: two messages of one length have the same encrypted header |

Bytes are compared only with captured bytes at the same place, so a missed packet invents nothing. A SYN with a new number starts a new stream, and the old one stays, since its last packets may come later.
Segments of one byte are not compared, because a keepalive probe may carry garbage. The check needs no store, so it also holds after a fault that destroys data.

The ring went from frames of 1 KB to blocks, which hold whole packets and pack the bare ACKs. A block is handed over after 8 ms at most, and an audit waits for the open one.
The hosts' traffic with each other and with the lab is now dropped in the kernel's filter, where it had been copied and then ignored.

## Early ACKs

| Evidence | Result |
|---|---|
| **At each linearizable read, no ACK that had left passes the input of a session that the log offers** | **Kept.** It needs no takeover. But the position in the log is the node's own word |
| **A successor sends new data with a lower ACK than left before its epoch** | **Kept.** It needs only packets and the epochs' times, and is the harm itself. Bare ACKs do not count, since a successor probes connections that it will reset |
| ACKs that advance while nothing commits | Not built. A right node may acknowledge late, so this needs the arrival of each of the peers' packets too. With a slow store the first rule sees the same |

One instance's packets can pass each other at two relays, so the second rule compares only across an epoch's whole span of doubt. An ACK that is ahead by one is excused, since it may be that of a FIN.

A session at rest has the kernel's own ACKs, so there this is only a count, and its test needs no deliberate fault. Where ACKs are held it is a safety check, which catches `ack_before_commit`.
The second rule has failed only on made-up packets.
