# The missed targets for speed: profiles and bounds

All new runs here shared 32 cores with other work, at a load of 80 to 370. So they give memory, counts and CPU time, and no wall time.

## Where each miss is accounted for

| Missed | Attempts | Profile | Bound |
|---|---|---|---|
| Hosts 2 ms apart, 7.7 ms | [Overlapping writes](overlapping-writes.md#results) | [Of the syncs](#hosts-2-ms-apart), in one invalid run. **None of a whole forward** | [7.2 ms idle; about 8.3 under load](#hosts-2-ms-apart) |
| Hosts 35 ms apart, 45 ms, in one run of three | The same | **None** | One round trip: 35 ms |
| A host's loss at 250,000 channels, 0.6 s | [A ready standby](many-channels.md#a-standby-that-is-ready-to-run) | There by wall time, and [by CPU](#a-takeover) | [About 0.4 s](#a-takeover) |
| A cold start there, 5 s | [All cores; fetching beside applying](many-channels.md#the-cold-start) | [By CPU](#a-cold-start) | [5.3 s as it loads now](#a-cold-start) |
| Memory there, 1,200 MB | [A streamed list](many-channels.md#memory); [five changes](#memory) | [Of the heap](#memory), **at 4,000 channels only** | [About 525 MB of state](#memory) |
| 2,400 a second on two cores, at a p99 of 250 ms | [Errands](errands.md#each-step) | [Before](node-cost.md#what-bounds-the-ratio) and [after](errands.md#each-step), by CPU. **None of the slowest forwards** | [3,450 a second](#the-highest-rate) |
| Slow disks, 10 s | [Five changes](store-cold-start.md#the-backlog), and [again](bugs/core-2.md) | [Operations](store-cold-start.md#where-the-operations-went) and [each commit](store-cold-start.md#the-backlog) | [10.7 s to the first commit](store-cold-start.md#the-backlog) for three hosts. For two, 2.8 to 5.2 s and 12 commits of 140 ms: 4.5 to 6.9 s |

## Memory

`experiments/heap/sampler.patch`, on `688f9c1`, samples one allocation in 64 KB with its stack. This is `peak.toml` with 16 workers, 48 s after the start.

| Live, MB | The active | A standby | Change |
|---|---|---|---|
| Queues that pass connections between workers. A bounded one fills all its places at once | 34 | 34 | They hold boxes |
| Each peer's emptied map of openings, at 7 KB | 23 | | It goes with its last opening |
| Channels, at 1,656 bytes | 8 | 7 | Two cached points are boxed, and a later image overwrites in place |
| The catalog's copies and signed messages; the list's copy of the terms | 4.5; 3 | 0; 3 | They share the channel's, as the API's view does. Only signatures are cached |
| Copies of the history's open segment | Up to 1 for each thread | The same | It is shared |
| The program's own pages | 43 | 38 | |

The first two had not been guessed. LDK's graph for scores also reserves 167 MB, but hardly touches it.

These changes were made for `4c7a121`, and [came into the product later](many-channels.md#sharing-the-terms). They were measured together, with our own crates at `opt-level = 1`, against `688f9c1` as shipped.

| Peak, MB | Before | After |
|---|---|---|
| `peak.toml` at 40 payments a second for 25 s, in turn: the active | 175; 175; 179 | 128; 124; 126 |
| A standby | 108; 108; 108 | 73; 72; 70 |
| `peak.toml` itself, in turn | 208; 205 | 167; 152 |
| The same side by side, on 16 cores each. Both were invalid, at a p50 of 9.5 and 10.4 ms | 220 | 165 |
| `internet.toml`: the first active | 201 | 140 |
| The same: the highest, a standby as it loads the log | 261 | **254** |
| 250,000 channels, just opened, with no payments: a standby | 1,160 | 949 |
| Its successor after a crash | 1,399 | 1,126 |
| The active a minute after a cold start | 1,546 | **1,252** |
| The active that opened them, after one `picket channels` | 2,272 | **1,597** |

Of the six light runs, the second before missed its p99, and the third after was invalid. Of `peak.toml`'s four in turn, only the second before passed: the first after was invalid, and the others had a p99 of 1.4 s before and 2.4 s after.
Both of `internet.toml` were invalid. So no effect on waits is known. One more run of `peak.toml` after, of 175 MB, and the profiled one before, [starved](many-channels.md#a-starved-run-that-seemed-to-lose-payments) and ended with 11,103 and 15,660 payments counted as lost.
The peak of a load was not profiled.

Each large figure is of one run of `fleet-250k.toml` that **never finished its set-up**, so we killed its instances ourselves. The later run listed 248,032 channels. The node closed 57 and 380 channels as they opened.
Its reason was always "the peer has lost updates". We suspect starved peers that had dropped them on losing a connection, and did not confirm it.

So 1,200 MB is still missed. Listing all channels added 480 MB to the peak before the changes, and is still not streamed. At [2.1 KB a channel](many-channels.md#memory), the state itself is 525 MB.
Gossip is now encoded for each reader, whose cost in CPU was not measured.

## A takeover

CPU time in ms by `perf`, in the earlier large run, for the first second of the epoch. It resumed 11,400 connections.

| | CPU | Grows with |
|---|---|---|
| 16 workers | 828 | |
| Of that, marking channels live | 220 | Channels |
| In the kernel | 312 | Peers |
| The chain service, on one thread; of that, walking its lists | 72; 36 | Channels |
| Probing each connection, on one thread, nearly all in the kernel | 324 | Peers |

The lease takes 0.32 s. On 16 free cores the workers need 0.05 s beside the chain service's 0.07, so the bound is about 0.4 s. What grows with the channels is 0.05 s of that.
So CPU time does not explain 0.8 to 1.1 s, which were also taken on busy cores. Nothing was changed, and an idle machine has yet to run it.

From its second second on, the active also walks all channels for their list, at 66 ms a second.

## A cold start

The same run, from the winner's start to its epoch.

| Thread | CPU, s | Its largest parts |
|---|---|---|
| The fetching one | 2.5 | The kernel 1.1, copying 0.43, both ciphers 0.36 |
| Four that apply | 8.2 | The state 1.0, the allocator 1.1, the kernel 0.9, connections' records 0.75, finding each channel's shard 0.5 |
| The busiest store member | 2.2 | The kernel 1.0 |
| The list of channels, off the path | 1.2 | Parsing its file |

The process is back after 1.6 s, fetching takes 2.5, and the directory and the takeover [0.6 each](many-channels.md#the-cold-start): 5.3 s, even if the member's part and all applying overlap the fetching.
No one function is worth fixing. It takes several pages opened side by side, which changes how the log is read and verified.

## Hosts 2 ms apart

We traced the members' syncs through 8 s of `nearby.toml`. Each made 138 to 149 a second, of 3.2 ms at p50, and began the next after 0.2 to 0.3 ms at p50. It was inside one for 64 to 75% of the time.
The lab started 18% of its payments late, so an idle machine would sync more often.

A write therefore waits for half a sync at least two times in three. That adds 1.1 ms to the [idle 7.2](overlapping-writes.md#results), and 1.6 if syncs never pause. Both are over 7.7.

## The highest rate

By [the errands' figures](errands.md#each-step), the active takes 0.58 ms an attempt, so its two cores bound the rate at 3,450 a second. A standby takes 1.1 cores at 2,400, which bounds it at 4,360.
So 2,400 fills 70% of the active, and CPU alone does not rule it out. A busy channel's silence takes up to 150 of the 250 ms. What makes the p99 over 700 ms was not traced.
