# Clearing a backlog

## The problem

After 20 s or more without a quorum, the independent check twice saw 99% of new payments take 10.9 s.
We reproduced it with the check's peers and about 12,000 payments waiting, on ten cores shared by
the node (three of them), etcd and the peers. Other work kept the rest of the machine busy, and the
same build varied by a third within the hour. Trust the counts more than the times.

The wire showed a steady 3,200 commitments a second each way, from the first second to the last.
The node and the peers were both out of CPU, mostly in curve operations. A backlog should batch well,
but it cost 8.2 signatures a payment, where a payment alone costs about 5.4. Forwards and settlements
reached each channel one by one, and each was signed at once, with all the HTLCs pending there.

Letting new payments pass old ones cannot help. The payer offers them in order, and they are spread
over all channels. So the whole backlog has to cost less.

## Options

We first compared policies in a throwaway model of the protocol and its costs, which is not kept.
It cleared the backlog in 12.1 s as released.

| Policy | Model | Why not |
|---|---|---|
| Every signature waits 0.3 s / 1 s | 11.4 / 9.1 s | Slows a quiet node too |
| It waits ten times the peers' recent answer time | 9.1 s | Cannot tell a far peer from a busy one |
| It waits in proportion to the channels with work | 9.3 s | Waiting adds channels with work. With one setting, three workers at 400 a second stayed ten times slower |
| **A limit on unanswered signatures** | 9.0 to 10.0 s | Chosen: it never idles while peers answer |

Then we built the limit with variants, which are `experiments/signing-variants.patch`, on `9a6ab65`.
One run each. The times are until 99% of new payments arrive, and until 99% of sampled channels settle.

| Variant | Node's / peers' commitments | Times |
|---|---|---|
| No limit | 31,100 / 31,700 | 8.8 / 13.0 s |
| 320 in all, each counted for 0.3 s at most | 20,800 / 32,100 | 9.4 / 9.9 s |
| 128 in all, each counted for 1 s at most | 18,500 / 33,500 | 6.9 / 8.2 s |
| Later, on ten workers: **24 a worker** | 24,600 / 35,900 | 6.1 / 6.5 s |
| 12 a worker, and longer waits | 22,400 / 34,500 | 7.4 / 7.6 s |
| 24, and revocations of removals wait in line too | 26,700 / 34,100 | 6.2 / 7.4 s |

A strict limit would throttle an idle node whose peers are far away, or whose store is slow. So it
applies only above 6,000 pending HTLCs, and not while commits take 250 ms. Held payments count, so
a small node with 3,000 of them and distant peers would wait in line for no gain. We did not run that.

We had expected to cut the peers' commitments too, by keeping revocations back. They fell by 5 to
10%, and ours rose by about as much. They are now the larger cost, at both ends.

## Fair reading was unfair

With the limit, the median improved and the last 1% did not. All but one of the ten slowest payments
came from a few hubs, whose signatures were answered 4 s late. Each connection could read 16 KiB a
turn, which is eleven offers, and a hub had hundreds to send among a thousand other peers. An offer
is large and cheap, so offers no longer count against the turn, up to 256 KiB.

## Result

The same lab for both, in turn. The new build also has the cheaper commitment keys.

| Case | Release 0.1.0 | `917828b`'s changes |
|---|---|---|
| 12,000 waiting, node on three cores | 9.2 / 9.6 s, 11.4 / 11.8 s | 6.1 / 7.1 s, 8.1 / 8.4 s |
| Quorum lost for 26 s, node on four cores | 6.9 / 8.5 s | 6.8 / 6.7 s |
| A freeze with 18,500 in flight, evenly spread; 3 s of it is the takeover | 12.9 / 14.3 s | 12.1 / 12.6 s |
| Signatures a payment | 7.8 to 8.5 | 4.5 to 4.8 |

**The margin is not wide on ten shared cores, and the even spread still misses 10 s there.** Both sides
remain out of CPU throughout. `freeze-16000.toml`, which batched well already, clears in the same
6 s from the new epoch, and its first settlement comes about a second later. Two slow disks with a
burst took 7.7 s against 8.1 s.

## Wrong turns in measuring

- `--node-cores` took the machine's first cores even when the lab was confined to others. Our first
  run therefore shared them with compilers, and took 22 s.
- Compilers at the lowest priority still took most of each core from the peers, and made 9 s into 27.
