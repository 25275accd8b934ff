# Peer transport: reconnecting thousands of peers at once

A takeover must reconnect 3,260 peers in a few hundred milliseconds, and operators of other nodes
report waiting minutes for dials stuck behind peers that never answer. LDK's `PeerManager` was out:
it is linear in peers on each event, and its bytes would not pass the gate.

The figures come from the ignored test `reconnect_time` in `crates/transport/tests/endpoint`: loopback,
peers in the same process, a shared 32-core machine.

## Handshakes on every worker

Each worker dials its own peers and listens on the same port. A caller changes workers once act
three names it; handshake reads stop at the end of an act, so nothing buffered has to move.

| Workers | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| All 3,260 connected, ms (load average 4) | 722 | 353 | 207 | 112, 112, 115 |

The first was connected after 4 to 8 ms. Resident memory grew by 1.1 to 1.6 KB a peer, the test's own
peers included.

## Pacing: by backlog, or by a window of open dials

The usual design caps open attempts. We built it with 64 a worker (`experiments/dial-window.patch`).
The shipped one has no cap: it starts eight dials a poll, or one while answers wait to be read.

| Mute peers listed first (load average over 100) | By backlog | Window |
|---|---|---|
| 0 | 250 to 317 ms | 171 to 311 ms |
| 1,000 | 231, 248 ms | no peer connected within the test's 20 s |

With no mute peers the two are within the noise. With them the window stalls for a whole handshake
timeout (20 s in this test, 5 s as shipped). Sockets stay bounded without it, at one dial a peer.

## Work done as a standby

- **The descriptor table.** Linux doubles it on demand, and in a threaded process each doubling waits
  for an RCU grace period. Opening 3,260 sockets took 67 to 107 ms in a fresh process, and 14 to 18 ms
  after one request for a high descriptor (a small Python trial).
- **Ephemeral keys.** 4,096 are kept ready, and [at first 16,384](node-cost.md#handshake-keys). By the design's figures that saves about 25 µs of a
  170 µs handshake. We could not see it: with one worker, 0.93 to 1.14 s with the supply and 0.81 to
  1.40 s without, at a load average over 100. That comparison should be repeated on a quiet machine,
  and the supply removed if it still does not show.
- **Act one for each peer** could be ready too, saving one of three key agreements. Not built: in a profile of
  a crash at 4,000 channels, all the handshakes' curve work was about 0.4 s of the workers' 1.9 s in the first
  0.8 s, and the kernel took as much. Act one would save about 30 ms on four cores. The workers kept only 2 to
  2.7 of those busy, beside peers on the other six, so the node was not the bound there.

## Handshakes behind a backlog

Dials were paced by any kept peer's unread input, and a dial's steps queued with those peers. Behind
[27,000 payments](backlogs.md#rounds-behind-27000) a poll's messages took long to handle and the queue never
emptied, so the last peers connected 10 s after the epoch. Kept peers' handshakes now have a line of their own.
Their share of a poll, and that of callers, accepts and dials, grows with the time since the last poll, so
each has a share of time and not of polls. Nearly all peers then connected within 3 s, on three cores.

Three crashes with no backlog, on four cores, took 0.19 to 0.31 s to the first forward and 0.80 to 1.07 s for
99% of channels. Release 0.2.0, whose curve arithmetic is also dearer, took 0.27 to 0.33 s and 0.98 to 1.17 s.

## A slow reader

Ceasing to read from a peer as soon as its output backs up would deadlock with LDK, which does the
same. Disconnecting at a cap would loop for ever with a peer whose retransmission exceeds it. So the
router stops offering at 64 KiB, reading stops only at 8 MiB, and only silence disconnects. This was
reasoned, not measured.

## Simultaneous dials

The connection with the latest `init` wins, and a caller's handshake withdraws our own dial. The
first version then retried 20 ms later, before a distant caller's `init` had come, and that dial
replaced the working connection. It is now withdrawn at `init` as well. If both connections are lost,
a jittered retry settles it.
