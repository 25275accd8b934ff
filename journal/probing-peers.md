# Which peers a successor probes first

**The problem.** With streams, `many-wallets.toml` ended no connection, and still added 3.9 to 5.3 s to the median payment and up to
10.7 s at p99. The address had moved after 2.35 s, and the log said that half of the peers had been heard by 2.7 s.

**How we knew.** We captured the packets of the 36 hubs, 22 ms away, at their end of the delay. Three things showed.

| Seen | Cause |
|---|---|
| A hub's answer got its ICMP errors 0.4 s later, and its data an ACK 0.6 s later. Some of our packets never came | Each idle session kept up to 4 KiB of output that its peer had long acknowledged. The restored kernel and the trial both sent that to 12,900 peers, each packet was answered, and a probe that waited 550 ms was repeated. The tunnel's queue overflowed |
| Our next retransmission came after 3 s | The kernel had taken that queue for the round trip |
| Some hubs ignored the ICMP errors, and sent again only at 3.7 s | They had missed the last ACK, and had merged that segment with later bytes. Our first packet acknowledged a part of it. Linux then heeds no error, and keeps its backoff |

## What changed

| Change | Why |
|---|---|
| Output leaves the log within a second of its ACK | An idle peer gets two bare segments. Logged output now also says that a peer is busy |
| Busy peers are probed at once, and so is any whose channel changes | They carry the payments |
| The others are probed at 12,500 a second, the farthest first | Only one that sent in vain needs it soon, and nothing says which that is |
| The trial passes its own packets through the tunnel before it makes more | Without that it fills the device's queue in 0.1 s |
| A busy or far peer gets its ICMP errors with the first probe | It saves a round trip |
| A standby remembers where the last 256 pieces of input began, and errors that quote those go first | One of them is the peer's first unacknowledged byte. They are in memory only |

Two pauses of a shortened `many-wallets.toml`, once each, on a machine at a load of 100 to 200. The lab and the hosts ran ahead of that work.
The first row is an optimised build and the others are not, so these understate the gains.

| | Median channel, s | p99 | Median payment | p99 |
|---|---|---|---|---|
| Before | 4.95, 4.54 | 9.8, 6.6 | 4.51, 4.12 | 9.4, 5.9 |
| No idle output, busy peers first, no queue at the device, and errors for every peer that has not answered | 3.81, 4.43 | 4.9, 7.6 | 2.66, 3.68 | 4.7, 7.2 |
| **All of the table above** | 3.05, 3.59 | 4.2, 5.7 | 2.31, 3.38 | 3.9, 5.7 |

The changes were not measured one by one.

**A wrong guess.** In the second row, errors went to each idle peer once all probes had gone, on the idea that the tunnel had nothing
else to do by then. The queue had only moved to the relay, so most peers seemed silent. The errors doubled, to 65,000.

**Not built.** One segment can both set the peer's echo and draw its answer, but it must hold the stream's last byte, which the log
would have to keep for every idle session.

## At full size

One run each of an optimised `6c034e91`, side by side on 16 cores each of a quiet machine. No payment failed or waited 10 s, and **both files miss their limits.**
There was no run of the earlier build beside them.

| File | Fault | Payments, p50 / p99 | Channels | Connections ended |
|---|---|---|---|---|
| `crashes` | Three kills | 0.11 to 0.14 / 0.68 to 1.02 | 0.30 to 0.35 / 0.69 to 0.99 | 0 |
| | Two handovers | 0.08, 0.20 / 0.56, 0.84 | 0.32, 0.45 / 0.67, 1.11 | 0 |
| `many-wallets` | The active's host, for 1.3 s | 1.89 / 3.22 | 2.41 / 3.86 | 1, not traced |
| | The address's host, with no takeover | 4.43 / 7.76 | 4.77 / 7.74 | 0 |
| | The active's host, for 9.2 s | 2.90 / 4.97 | 3.40 / 5.48 | 0 |

`pauses.toml` ran only on the loaded machine, unoptimised, and was valid. Its worst pause added 1.34 / 2.07 to payments and 1.81 / 2.29 to channels,
and it ended no connection.

**The worst case is now one with no trials.** When only the address moves, each worker sends ICMP errors to all its peers at once, which is about 40,000 packets.
That is from reading, with no capture. Those should go by the same agenda.

## What stands in the way

The tunnel's thread and the relay's. In a repeat of the last shortened run, both were 70 to 99% busy for 2.6 s after the move, with a flat profile of system
calls, and 45% busy afterwards, mostly with pings. In that run itself the pass over the idle peers took 2.8 s, where its rate allows 1.0. Most of these packets are
under 100 bytes, so the next step is to put several in one datagram.

The steady rate has a price where the tunnel had room: with 3,200 peers, the last idle one that sent in vain is hurried 0.25 s after the first.
That was not measured against probing all at once.

[Hurrying idle peers](hurrying-peers.md) has since measured that, and built the probe of one segment.
