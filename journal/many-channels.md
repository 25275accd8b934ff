# 250,000 channels

## The problem

With 200,000 channels and 12,000 peers, a host's loss cost 2.4 s to the first forward, a cold start 11.7 s for 99% of channels, and an instance took 2.3 GB. At about 206,000 the default
quota refused further channels. The goals at 250,000 were 1.5 times the takeover at 4,000, 5 s, and 1.2 GB. **None of the three was met;** [the latest runs](#sharing-the-terms) reach the first.

The workload has 15,000 connected peers and 400 payments a second. The active's host loses power, and later all three instances are killed for a second. Three hosts and the peers shared 16 cores of a
machine whose load was 40 to 170. **Each figure is one run,** and the two of the same build show the noise. Each takeover waited out the wary lease, 0.32 s.

| Build | Channels | Host loss: first forward; 99% | Cold start: first forward; 99% | Log, MB | Peak memory, MB |
|---|---|---|---|---|---|
| `03f8ff0` | 200,000 | 2.36; 2.69 | 8.6; 11.7 | 356 | 2,272 |
| A ready standby, records applied on all cores, the list of channels streamed | 250,000 | 0.80; 0.88 | 9.2; 11.3 | 716 | 2,133 |
| The same again | 250,000 | 1.11; 1.64 | 10.6; 15.7 | | |
| And fetching beside applying, a cheaper directory, no checkpoint that does not halve the log. Under a profiler | 250,000 | 0.91; 2.07 | 6.8; 8.9 | 508 | 2,041 |
| The second build, with the same 15,000 peers | 16,000 | 0.53; 1.06 | | | |

With 4,000 channels and 1,600 peers, in turn, the first forward took 0.41, 0.40 and 0.49 s before and 0.40, 0.45 and 0.34 s after.

A run takes four minutes, so changes were measured in these groups. Within the first, only the ready standby bears on the takeover. The second group's gains were not separated.

## A standby that is ready to run

`Replica` keeps the state split by shard. Applying an item only marks its channel, and each tick indexes the marked ones: the directory, each peer's channels, the chain service's funding outputs, and the set of *busy* channels.
A takeover looks only at those. Running whole shards on a standby was the other option, and was not built: they decide and log, which a standby must not.

Hubs used to be dealt to shards at the takeover. A standby deals them whenever one channel in 64 has come or gone. Among peers with equally many channels each stays where it is, or every deal would move nearly all.

**What is left,** by a profile of the last run, from the new epoch on:

| Seconds | |
|---|---|
| 0 to 0.25 | Workers restore 15,000 connections. Marking each resumed peer's channels as live took 0.3 s of CPU over 16 workers. **That still grows with the channels** |
| 0.25 to 0.4 | The chain service starts, and forwards wait for its first view. It compares two sorted lists of all fundings, twice, at about 25 ms each |
| 0.2 to 0.6 | One thread probes every connection |

The chain service now loads its wallet and makes the first comparison while the workers resume. By that profile it gains up to 0.1 s, which was not measured.
Marking channels live on the standby, and undoing that for peers that do not resume, would end the first walk. It was left, because a missed undoing would skip `channel_reestablish`.

## Partial checkpoints

| Option | |
|---|---|
| Images under keys of their own | A second thing to verify, trim, salvage and migrate beside the hash chain, in every reader of the log |
| One base, and all changes since it | It writes a channel that changed once at every later checkpoint |
| **Keep the batches of earlier checkpoints** | Chosen. The head, the fence and the store do not change |

Only the last was built. A partial checkpoint's first batch lists the spans that it keeps, and its first record the channels that have changed since the last mark. A load takes only images from kept spans,
and drops those that are named. Without that record, events would be applied to an old image.

The danger is a change that is not named, which would load a revoked state. So the list is made from the logged items, by an exhaustive match, under a lock that the mark also takes. And an epoch's first checkpoint is whole,
so that no standby has to reconstruct the list, and a doubt needs no entry. `checkpoint_model.rs` checks the design and four flaws. The simulation's `partial` and `partial-payments` run the code.

More frequent trims could have starved a slow load, which used to begin again whenever the start passed it. A reader now keeps its place among kept spans.

The gain is by arithmetic, in `series.rs`: if 10 MB of 300 keep changing, images are a sixth of all writes and a load reads at most 700 MB, where it was a quarter and 1,200 MB. If half of the channels change there is none.
The runs above were too short for a partial checkpoint.

## The cold start

The guess was that applying records bound it. On all cores it did not get faster, for two reasons.

- The log had doubled. The state had tripled since the last checkpoint, so one was due, took over 30 s, and was abandoned at each fault. Now none is due before the log is twice the present state.
- One page of 4 MB is fetched at a time. The member encodes and encrypts it, the instance decrypts it twice, and only then asks for the next. The load ran at about 95 MB/s, and the fetching thread used 2.3 s of CPU
  for some 700 MB. Filling the directory then takes 0.6 s on one thread.

The process is back 1.6 s after the kill and the takeover needs 0.6 s, so 5 s leaves 2.8 s for 500 MB. The next step is several pages in flight, opened side by side: a batch's link is its predecessor's last 16 bytes, so none waits for another.

## Memory

A standby that has followed the log takes 1,150 MB, a successor 1,350 to 1,400, and an instance after a cold start 1,440 to 1,610. The peak is the active that opened all the channels: 1,660 MB, and then 280 more within seconds,
probably for the lab's request for all channels.

`channels.json` was parsed and written whole, and now goes a row at a time. By the sizes of the types, what is left of a channel is 2.1 KB of state, 0.9 for gossip on the active, 0.65 for that list's copy of the terms, 0.4 for the chain service and 0.4 for the directory.
Reaching 1.2 GB needs the list and the gossip to stop copying, and the API to stream.

## Sharing the terms

[Five changes to memory](speed-bounds.md#memory) are now in the product: the list, the API and the channel share its terms, the catalog keeps only keys and signatures, and queues and emptied maps hold no room.
A close's pending offer is also boxed, since it took a channel from 1,008 bytes to 1,064, for which the allocator gives 1,280.

One run each of the same workload, on 32 Xeon cores with other work at a load of 75 to 100. Both passed every safety check. The times are only hints, and the second build has other changes to takeovers.

| | `be3138d2` with the five changes | `2127461e` | Target |
|---|---|---|---|
| Host loss: first forward; 99% of channels | 0.68; 1.52 | 0.60; 1.24 | 0.6 |
| Cold start: the epoch; 99% of channels | 6.9; 10.5 | 5.0; **6.5** | 5 |
| A standby before the faults, MB | 1,125 | 1,080 | |
| The active after the cold start | 1,370 | 1,330 | |
| The peak, in the active that opened the channels | 1,720 | **1,707** | 1,200 |

`experiments/heap/sampler.patch` gave these live bytes for a channel at 50,000, before the offer was boxed.

| Part | A standby | The active |
|---|---|---|
| The channel; its terms and funding; the peer's signatures and update | 1,280; 720; 320 | 1,340; 690; 360 |
| The chain service's list; the directory; the list of channels | 530; 370; 200 | 470; 370; 200 |
| The catalog | | 370 |
| The API's copy, which stays after one call | | 670 |
| Gossip that streams have logged, which does not grow with the channels | 250 | 510 |

So a standby has 3.4 KB a channel and the active 4.5, which at 250,000 is 1,120 MB before its connections. Reaching 1,200 needs the API to stream, and idle channels to be kept in their stored form.
A channel that has signed also keeps 1,280 bytes of parsed keys until its connection ends. The load of a cold start is [as it was](#the-cold-start): one page at a time.

## The quota

The state may take an eighth of the quota, at 1,300 bytes a channel. Giving it a fifth would have left a quarter to spare, and stopped the reading of peers during each whole checkpoint. So the default is now 4,096 MB.
The log's length follows the state and not the quota, so a small node stores no more.

## Partial checkpoints on a cluster

At first none was seen: at 8,000, 10,000 and 41,100 channels an epoch's second checkpoint was whole. The trigger was suspected. A log of its inputs showed that it was right, and that the lab's channels were not idle.
The first checkpoint comes while they still open. And LDK signs a new `channel_update` every sixth block of a channel's first week, which with the lab's two blocks a second is every 3 s.
With 15,200 channels and two payments a second, the node logged 5,000 such updates a second, and every channel counted as changed. Peers with 20 channels each sent 60 a second in all; why so few was not traced.

With 6,000 idle channels on 300 peers, and 95% of the payments on 100 others, a whole checkpoint took 7 to 8.5 MB. The partial ones between took 2 to 3.6 MB. Three runs, of 90 to 205 s at 400 and 550 payments a second, passed every check.

| While the log began with a partial checkpoint | Times |
|---|---|
| The active was killed, handed over, or lost with its disk | 3 |
| All three instances were killed; all three hosts lost power | 1; 1 |
| A standby lost power, or came back with an empty disk or an old one | 3 |

`picket recover --old-data` read a copy of one host with 2,506 channels and no `channels.json`. It swept them all, and punished two revoked commitments with their HTLCs. That was run once, and took too long for the suite.
`partial_checkpoints.rs` in `lab/runner/tests/on_chain` has a wiped host load one and take over. It fails if kept images are dropped, and it shows [one bug](bugs/no-height-after-a-partial-checkpoint.md).

No fault is known to have struck a cluster during the 0.3 s that a partial checkpoint takes. Only the simulation covers that.

## A starved run that seemed to lose payments

One run with 41,100 channels, and 54% of its payments started late, ended with 8,077 accepted payments unresolved and 2,040 balances that did not match. It had 22,228 updates in flight 10 s before its load ended, and a drain of 20 s.
Its report names five of each, and all were only pending. Its folders were not kept, so it was repeated on too few cores, with a drain of up to 900 s.

| Channels; cores | Payments open when the load ended; 20 s later | The drain took | Lost; mismatches |
|---|---|---|---|
| 4,100; 3 | About 11,800; 3,835 | 30 s | 0; 0 |
| 41,100, the same workload; 6 | About 25,000; 21,356 | 60 s | 0; 0 |

So the lab had stopped counting. It still counts an open payment as lost, and its report now says how many were open and how many ended in the drain's last second.

## Taken out again

Putting off a checkpoint that would not halve the log was taken out again, after two tests of small stores failed with it. The figures above were measured with it.
