# An attempt's cost, by cause

The aims were 3 ms of the active's CPU for an attempt in `zones.toml`, 3,600 payments a second on two cores a host, and less log. **None is met.**
Memory there fell by a quarter. In one pair of runs, a busy cluster's CPU time fell by a tenth.

## Method

All runs shared 32 Xeon cores with other work, at a load of 60 to 130, so the same build took 3.4 to 4.4 ms. The two sides of each comparison ran at the same moment, on 16 cores each.
"Zones" is `zones.toml` for 40 s with no fault. The machine has no counters of instructions, so profiles are of `perf`'s clock, for 15 s, with frame pointers in our own crates.

## Zones

One profile of `be3138d2` with the [changes to memory](many-channels.md#sharing-the-terms). The lab's figure for that run was 4.42 ms.

| µs an attempt | 16 workers | 4 workers |
|---|---|---|
| The curve | 2,096 | 2,053 |
| Parsing points, and passing them between the library's versions | 78 | 70 |
| Hashes and ciphers | 104 | 96 |
| The allocator | 162 | 108 |
| Copying and comparing | 114 | 89 |
| The kernel | 253 | 173 |
| The rest of the workers' code | 794 | 593 |
| The tunnel; the log | 532; 292 | 480; 260 |
| Times that a worker ran | 15 | 10 |

By caller, and without the curve: checking a signature 92, admission 64, making one 61, a stream's notes and output 116, appending the record 53, gossip about 35, and looking for stalls 23.
What a turn costs with nothing to do is about 8 µs, or 120 an attempt. So no caller has a twentieth.

**The curve, the tunnel and the log take 2.9 of 4.4 ms before the workers do anything else.** On the quietest run they took 2.3 of 3.4. Reaching 3 there would take a third off all the rest.

| Option | Result |
|---|---|
| **Nonces by the processor's SHA-256** | Hashing for them fell from 1.9% of the active's samples to 0.5%. An [earlier way](node-cost.md#what-we-changed-1) linked an undeclared function. This one passes RustCrypto's RFC 6979 generator through the library's own parameter |
| Four workers; three | 4.02 against 4.42 ms; 3.57 against 4.00, for 1.7 ms more at p50. One pair each. Not kept, since it caps the rate |
| Shards on a pool of threads that grows with the load | Not built. The row above bounds its gain at a tenth, and the watch on workers' health takes a shard for a thread |
| Errands at any load | Not built. By the counts it would take about 1.6 ms off the active, add more to the standbys, and delay each signature |
| A wider table for public numbers | Not built. [It saves](node-cost.md#what-we-changed) about 1% here, and each process would take 50 ms longer to make it |
| Whole link-time optimisation in one unit | Not measured: a trial's builds had not ended after 15 minutes, and we did not find out why. It [gained about 1%](node-cost.md#options) before |

| Zones, three pairs | `be3138d2` | `2127461e` |
|---|---|---|
| CPU an attempt, ms | 3.99, 3.75, 4.10 | 3.96, 3.74, 3.94 |
| An instance's peak memory, MB | 290, 297, 300 | 224, 224, 232 |
| Bytes of log for an attempt | 7,643, 7,367, 7,487 | 7,398, 7,430, 7,267 |

The gain in CPU time is within the noise. The newer build also has the tunnel's bundles.

## Two cores a host

With `capacity.toml`'s mix at 2,000 a second, the active took 0.95 ms an attempt, each standby 0.77, and the three store members 0.17 together. That fills all six cores, and 3,600 a second would leave 1.67 ms.
Nine tenths of a standby's [errands](errands.md) was the curve, and some of that repeated what the active knew.

- A check took six square roots to parse the channel's keys, and worked our per-commitment point out again. The question now brings both.
- A derivation took four square roots, and multiplied two points where our secret makes one of them cheaper. It now uses that secret.
- So a question names the channel's secrets by a hash, and a host with others gives no answer. That also fixed [a bug](bugs/errand-with-other-secrets.md).

| One pair at 1,600 a second, µs an attempt | `be3138d2` | `08094cb5` | Cause |
|---|---|---|---|
| A standby's errands | 544 | 492 | |
| Of that, parsing points | 54 | 7 | The given points |
| The active's workers | 677 | 624 | |
| Of that, SHA-256 in the library or for it | About 50 | About 12 | The nonces |
| The rest of its curve | 280 | 258 | Not traced. It does the errands that come late |

The changes were built together, and are told apart only by those symbols. Copying tagged fields whole, and hashing attribution data in one piece, showed no gain.

What stands in the way is the curve: 1.1 ms an attempt over the three instances, and 0.37 for the active's other work, where each host's two cores have 0.56 at 3,600 a second.

**The highest rate was not found on this machine.** After the warm-up of `experiments/rate`, 2,000 a second collapsed to between 260 and 770 on 0.8.0, `be3138d2`, `08094cb5` and `2127461e` alike, and forwards mostly waited for the wallet's cover.
Two of those six runs ended with about 8,000 accepted payments still moving, which the lab counts as lost. With a warm-up of 2 s, 1,900 completed.
Once [the lab's payers](bugs/lab-payers-poll-for-slots.md) kept to their slots, one pair on a calmer machine completed 1,562 on `be3138d2` and 1,704 on `2127461e`, at a p99 of 8.4 and 3.7 s, and still waited mostly for cover.
All these nodes were from before [the changes for overload](overload-cost.md), and the cause was not traced.

## The log

Nothing was cut. [The second copy of attribution data](attribution.md#the-next-peers-data) is 925 of about 7,400 bytes. Without it, `a_takeover_after_any_step_changes_no_byte_of_them` would have to be weakened, unless a reader can find the first.

| Option, none built | What it costs |
|---|---|
| Log it on one channel | A takeover loses later nodes' hold times for the outcomes between the two: by arithmetic, some 30 failures at 400 a second |
| Name the outgoing channel's copy | It loses nothing if no such item is logged from before a checkpoint's mark to its end. But a reader applies shards side by side, and each name would order two of them, in the part of a cold start that is payments |
| Keep the outgoing copy until the payer has revoked | A payer that is away then keeps a closed channel and its room for failures |
| Compress each batch | It finds a preimage's copy only where both are in one batch, and never a failure's. Lengths would then depend on secrets |

Half a frame is logged because it is acknowledged, and a peer with Nagle's algorithm sends the rest only then.
