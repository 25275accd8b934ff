# Relaying the network's gossip

An LND, a Core Lightning and an ldk-node whose only peer was Picket could not pay past its neighbours, and nobody learned such a
leaf's address. Relaying had to leave takeovers and forwards as they were. Each sending ends a session's rest, which costs two records
and, at a takeover in that moment, the connection.

## Where the signed messages are

The graph keeps no signatures, and the network's messages come to about 40 MB.

| Option | Verdict |
|---|---|
| In memory | The active took 228 of its 250 MB beside the graph already. Not built |
| In the graph's file | A new format, and standbys would copy 47 MB every five minutes over the store's links, in place of 8.6. Not built |
| A log that standbys follow | The best after a takeover, but a graph from 0.6.0 must be fetched again anyway. Not built |
| A file with no name; a successor fetches the messages again | Chosen. It asks bitcoind for no block |

No worker may wait for a disk, so a worker orders a page from a thread that keeps nothing about the connection. A worker has one order out
at a time, which is also the flow control. News comes in editions, so a subscriber that has caught up leaves rest about once a minute.

## Measured

`--beside gossip-relay` syncs 50,000 channels from one peer, with ten updates a second. 326 of the 3,260 peers subscribe, and 32 of those ask for
everything, which is more than the limit of 4 MB a second lets them have within a run. So this is the busiest case, and the steady one was not measured.
The workloads were `peak.toml` for 75 s and `host-loss.toml` with its faults 30 s later, both with a floating address. They ran on 16 cores
of a machine whose load was 60 to 160, with a shared disk.

| `peak.toml` | Alone | First version | Alone, later build | As built |
|---|---|---|---|---|
| Through the node, p50, ms | 4.2 | 4.1 | 2.8, 2.5, 2.0, 3.8 | 4.7, 3.7, 2.4, 6.1 |
| The same, p99 | 18.5 | 18.5 | 13.8, 16.0, 11.3, 22.2 | 22.2, 16.8, 14.1, **74.1** |
| Bytes stored an attempt | 3,498 | 4,510 | 5,573 to 5,576 | 5,724 to 5,764 |
| The active's memory, MB | 217 | 262 | 224 to 228 | **270 to 286** |

| `host-loss.toml`, three faults | Alone | First version | Alone, later build | As built |
|---|---|---|---|---|
| First forward, worst, s | 0.56 | 0.40 | 0.43 | 0.49 |
| 99% of channels, worst, s | 0.82 | 0.67 | 0.64 | 0.69 |
| Connections ended | 23, 34, 24 | 83, 37, 65 | 8, 20, 6 | 25, 27, 30 |

The later build also has attribution data. **The p99 was higher in all four of its pairs, and once over the workload's 25 ms.** These runs cannot
split that among the relay, the sync, the lab's own work on the gossip and the machine's load. `--beside graph`, which syncs and
rebalances with no subscriber, took 34.8 ms and 325 MB in one such run. It needs an idle machine.

**A wrong guess.** The cost to the store was expected from the network's gossip. It came from our own 3,200 public channels: each slice sent
one channel to each of 32 subscribers, and so logged 32 rests. One subscriber now keeps the slice, and a step passes over up to 32 channels that it does not
want. Together those took the extra writing from 29% to 3%.

## Traps

- A leaf now lists the whole graph back to us, and looks like a good source. Three of them would freeze the graph. So a source gives way
  after ten editions with no news.
- LND bans a node that announces spent channels, and the graph keeps those for 72 blocks. They are left out, as are channels in pruned blocks.
- Signatures are checked against LDK's encoding of a message. The first version passed on the bytes that came, which need not be the same.
- A successor sends a resumed subscriber only recent gossip, and LDK asks for the graph once. So a session's memo says whether it is still catching up.
- The graph's file has no funding script. A successor checks a fetched announcement's nodes and signatures, but not its funding keys. A source that owns
  both ends of a channel could have us pass on a wrong one.
