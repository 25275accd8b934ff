# Times of the read calls

One run of `experiments/api_times.py` on the optimised build of `c4093dfa`, with `workloads/peak.toml`'s 4,000 channels, the shipped limits and 50 payments a second.
**The machine was overloaded,** at a load average of 233 on 32 cores, so only the order means much. Each cell is the median and the worst of three calls, in ms.

All calls went to host 1, whose role was not noted. REST includes a TLS handshake, and the command is a new process. A stream is timed until it is accepted.
From `GetInfo` on, each call came after the kept copy of the channels had expired.

| Call | gRPC | REST | `lncli` or `picket` |
|---|---|---|---|
| `GetState` | 7 / 16 | 28 / 53 | 149 / 207 |
| `ListMacaroonIDs` | 6 / 10 | 19 / 28 | 132 / 163 |
| `ListPermissions` | 2 / 7 | 22 / 24 | 174 / 206 |
| `EstimateFee` | 3 / 7 | 14 / 14 | 157 / 161 |
| `PendingSweeps` | 3 / 6 | 19 / 32 | 116 / 183 |
| `ListLeases` | 2 / 2 | 20 / 21 | 134 / 150 |
| `ListAddresses` | 3 / 6 | 17 / 18 | 118 / 132 |
| `RequiredReserve` | 4 / 4 | 18 / 18 | 86 / 116 |
| `SubscribeInvoices` | 4 / 7 | 13 / 13 |  |
| `SubscribeSingleInvoice` | 5 / 6 | 13 / 14 |  |
| `SubscribeTransactions` | 8 / 10 | 18 / 22 |  |
| `GetPeerLimits` |  |  | 27 / 32 |
| `GetInfo` | 43 / 58 | 90 / 112 | 284 / 490 |
| `VerifyMessage` | 60 / 66 | 107 / 178 | 178 / 236 |
| `ListAliases` | 51 / 58 | 62 / 81 | 186 / 238 |
| `EstimateRouteFee` | 73 / 83 | 84 / 90 | 353 / 390 |
| `ListPeers` | 97 / 151 | 282 / 300 | 687 / 1058 |
| `ListChannels` | 70 / 83 | 192 / 200 | 880 / 1093 |
| `DescribeGraph` | 127 / 138 | 482 / 557 | 2511 / 3920 |
| `SubscribePeerEvents` | 53 / 56 | 65 / 67 |  |
| `SubscribeChannelEvents` | 96 / 126 | 83 / 106 |  |
| `SubscribeChannelGraph` | 67 / 74 | 59 / 74 |  |

The new calls cost either a commit, or one copy of all channels, as `GetInfo` does. The slowest rows are the three long lists, where JSON takes about twice as long again as
the answer, and `lncli` several times that. Nothing was changed. The first thing to try is JSON written straight from the wire form, with no `DynamicMessage` between.

**There are no figures for 50,000 channels.** On that machine the set-up of `workloads/fleet.toml` timed out with 19 channels unopened. Its log had 118 forced closes, those that were read for
"the peer has lost updates", which were not traced. Nor were `GetImport` and [the later calls](calls-for-tools.md) timed.
