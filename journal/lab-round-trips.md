# Real round trips, and peers as they are

Figures are from a 32-core machine at a load of 30 to 170, and are indications only.

## The problem

The lab delayed bytes above the socket. TCP saw a LAN: it retransmitted after 200 ms whatever the
peer's distance, and any stray segment reached the peer's kernel. With the peers of `internet.toml`
the lab reported a `resume_p99_s` of 0.0, while 1% of channels waited about a minute.

## Delaying packets

| Option | Result |
|---|---|
| netem | Not in this kernel. |
| The peers in a namespace of their own, behind a TUN pair | Not built. Their threads, the chain's client and every test's own sockets would each need to be on the right side. |
| **One TUN device and routing rules, in the lab's namespace** | Chosen. Nothing else moves, and the capture stays on the hosts' side, so no audit needs an allowance for the wire. |

It needs the `local` rule moved behind ours, `accept_local`, and early demultiplexing off, because the
kernel does not forward a packet that it has matched to a socket. Connection tracking must see each
packet once, so the switch's leg is untracked.

The jitter stays above the socket. On packets, the lab would not know how long a given message was
under way, and the time through the node would carry up to 150 ms of noise. The cost is that TCP
sees a steady round trip. Linux adds at least 200 ms for variance anyway, which by estimate is more
than uniform jitter of 150 ms would.

`internet.toml` on 0.3.0, with the firewall, at 4,000 channels (the lab took 3.1 cores):

| Fault | First forward | Added wait, p50 | p99 |
|---|---|---|---|
| Host loss | 0.95 s | 1.42 s | 58.6 s |
| Crash | 0.57 s | 1.08 s | 56.7 s |
| Handover | 0.42 s | 1.16 s | 52.4 s |

99 accepted payments were unresolved at the end, because wallets dropped at second 75 redial after
second 130. The time through the node was 13 ms at p50 and 380 ms at p99, and 11 and 80 ms less the
waits for revocations.

## Announcements

Lab peers sent their `node_announcement` unasked. LDK sends none until it gets a
`gossip_timestamp_filter`, so the node had no address for a real LDK peer. Peers now announce through
LDK's own `PeerManager`, and the node asks.

| Filter | Why not, or why |
|---|---|
| From the beginning of time | By its source, LDK then sends its whole graph. |
| From now, to every peer | Thousands of copies of the network's gossip, for ever. |
| **From ten minutes ago, while a peer's announcement is missing or two weeks old** | Chosen. An LDK peer that moves and does not dial us can stay unknown for up to two weeks. |

## 43,000 mostly offline peers

The set-up connected every peer, and hung at the limit on open files. With peers leaving as soon as
their channels were open, it still stopped, at 17,883 channels, and this time the node was at fault:
it kept a socket in reserve for each peer with a channel, online or not, so no new peer got one.
Strangers now always have a sixteenth of the sockets.

44,400 channels then opened in 98 s, and a host loss passed every safety check. The lab held 3.5 GB.
That run was invalid all the same, with 12% of payments started late at a load of 100, and it has not
been repeated on a quiet machine.
