# The node's own part of a payment's wait

The target is 25 ms at p99. It was 44 to 46 ms on `internet.toml`, and about 80 ms with holds of a second to a minute on hot channels.
We took both for one fault, the [rests of hot channels](hot-channels.md). They are two.

## At real round trips it was the kernel's pacing

Switching the rests off changed nothing: 43.3 and 42.9 ms. But the lab times a payment at the peers' sockets, so the node's part includes both kernels,
and these machines default to BBR. BBR spaces packets by the rate that it has seen the connection deliver, and a Lightning connection delivers
little. An `update_add_htlc` fills one packet, so the `commitment_signed` behind it waits. Near peers hid this, because the lab then delays bytes and not packets.

`internet.toml` for 20 s with no fault, one run each on an idle machine of 32 cores. Milliseconds:

| The node's sockets | The peers' sockets | Own part, p50 / p99 | Through the node, p99 |
|---|---|---|---|
| BBR | BBR | 4.1 / 44.2 | 423 |
| **Reno** | BBR | 3.8 / **16.3** | 413 |
| BBR | Reno | 3.8 / 34.4 | 389 |
| Reno | Reno | 3.6 / 7.6 | 405 |
| Reno, and no rests | Reno | 3.6 / 7.7 | 403 |

The node now asks for Reno. CUBIC differs only on long, full paths, and a kernel may lack it or keep it from ordinary users. The lab's peers keep
the machine's default, as real ones would, so over half of what is left is their pacing. The whole file, with its faults, then gave 3.7 / 21.7 ms.
The whole wait hardly moves, since a far peer's revocation dominates it. The store's connections were not tried.

## With long holds it is the size of the commitment: not solved

`host-loss.toml`'s peers with no fault and holds of 1 to 60 s, for 50 s. One run each, on a machine with a load average of 22 to 34:

| | Own part, p50 / p99 | Through the node, p99 | Signatures an attempt |
|---|---|---|---|
| As shipped | 2.7 / 68.7 | 74.3 | 29.6 |
| No rests | 2.3 / 30.0 | 74.1 | 31.8 |

So the rests are over half of the node's own part. But without them the payment waits as long, for the peer's revocation instead: the peer is then always checking
our last commitment. That would improve the figure and help no payer, for 7% more signatures, so the rests stay. On an idle machine, `peak.toml` with such
holds takes 2.9 / 77 ms, and misses the target.
