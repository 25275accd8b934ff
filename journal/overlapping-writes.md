# Several writes in flight

## The problem

With hosts 35 ms apart, a forward took 75 ms through the node, and needs one commit. Its record first waited for the write that was under way.
[One write in flight](log.md) dated from etcd, which reordered requests. Our store keeps a connection's order.

## The design

Each write expects the head that the one before puts. So they commit in order, and one commit proves all before it. Nothing stored changes. But 0.6.0's recovery counts on one write,
so writes overlap only once level 2 has committed.

| What assumed one write | Now | Removed, it fails |
|---|---|---|
| **A takeover in doubt holds back only the last batch's closes.** But all in flight can commit ahead of the store's notice | A record with a close is a *barrier*: no batch follows until it has committed | `doubt_model.rs`; the simulation (`no_barrier`); a unit test |
| **A commitment leaves after a second write** | `end_batch` is a barrier too | The same |
| **A standby that has seen two writes ran before any loss** | It must have seen two more than were in flight behind the holder's last | The model; two unit tests |
| **0.6.0 as a standby** | One write at level 1 | The simulation (`overlap_at_level_one`) |
| **A lease covers the holder's deadline** | It covers that of the last write in flight | `model.rs`; a unit test |
| **A holder has parked before it releases, halts or stops** | These go alone. In the model an earlier write's commit opened the gate again; the product also renews nothing while it leaves | `model.rs` |
| **A refusal shows a successor or a fork** | Not for a copy that was sent before the last write was seen to commit. It and all after it go again, in order | The simulation (`no_write_is_early`) |
| **Two slow commits in a row show a slow store** | Writes that one stall held up count once | A unit test |
| **One batch is turned down,** in doubt or for room | All that were sealed wait in order. None is sealed twice, since its sequence is its nonce | Covered by a unit test and the simulation, with no switch |
| **What is not yet stored is the queue and one batch** | It is all after the last commit | Covered by a unit test |

These hold as they were. A holder's first write and a stop's confirmation are still sent after a commit. A mark is judged only by a write that was sent after it was known.
The gate and resumed sessions go by positions, which commit in order. Trimming goes by the committed head.

| Option that was dropped | Why |
|---|---|
| A takeover in doubt holds back the closes of the last 32 batches | Each close would wait for 32 more writes |
| The head names the last batch that was known to have committed | A new field for every reader, to save one commit's wait for each forced close |
| A standby must have seen 33 writes. **Built** | That takes an idle node a second. In seed 49 of `together` and 63 of `together-of-five`, a store's restart then caused a needless doubt |
| On a slow store, one more write for each commit. **Built** | In one run each, 99% of channels took 0.5 to 1 s longer on slow disks. Now one write follows the stalled ones, with the longer lease |
| Hedge every write | At 35 ms each would be copied six times. Only the oldest is, once commits stop coming |

Writes overlap only while a commit takes 3 to 117 ms. Outside that it is mostly sync, and a second write waits for a second sync. Together they hold one batch's bytes, so a thin link queues no more than before.

## Results

Through the node at p50, in ms, with the builds run in turn on 16 cores of a busy AMD EPYC. The second row is `picket-lab run workloads/nearby.toml`, the first is that with `rtt_ms = 35` and no `sync_ms`, and the third is `regions.toml`.

| Hosts | 0.6.0 | Now | Target |
|---|---|---|---|
| 35 ms apart | 71.5; 81.0; 70.7 | 39.1; 40.1; 40.8 | 0.6 times |
| 2 ms apart, with syncs of 3 ms | 10.5; 11.0; 11.0 | **9.9; 9.7; 10.0** | 0.7 times |
| 35 ms apart, on the shipped limits, with two host losses | | 41.7; **45.5**; 41.9 | 45 |

This change alone, in one run of `regions.toml` each, took p50 from 75.7 to 42.5 ms and p99 from 216 to 143. The first forward after a host loss took 0.91 and 1.02 s, where it had taken 1.03 and 1.10.
The active's CPU rose from 3.4 to 4.4 ms an attempt.

| Where it must do no harm | Before | After |
|---|---|---|
| `slow-quorum.toml`, with only the depth changed: 99% of channels once syncs take 300 ms, s | 4.1; 4.1; 4.1 | 4.5; 4.2; 4.0 |
| The same after the active is lost | 8.6; 8.7; 8.6 | 8.7; 9.7; 8.6 |
| The last fault of `slow-disks.toml` alone, likewise: first forward, s | 3.3; 3.3; 3.3 | 3.4; 3.3; 3.3 |
| The same: 99% of channels, s | 5.9; 6.0; 5.4 | 6.0; 6.0; 6.0 |
| On one segment, likewise: p50, ms. Other work shared the disk, and so far our own crates had `opt-level = 1` | 5.3; 3.7; 2.9 | 4.7; 3.5; 3.0 |
| The same as shipped, where the later build also has blinded paths and attribution data | 2.8; 5.4; 3.8 | 3.5; 4.9; 4.4 |

**Hosts 2 ms apart miss their target of 0.7 times.** At 10 payments a second, where a write seldom waits for another, a forward takes 7.2 ms: 2 of round trip, 3 of sync, and the work. That is already 0.68 times 0.6.0 under load.
The rest is mostly the wait for the sync under way. Syncs could overlap too, but a start tells a torn write from damage because each append but the last was synced. We did not give that up for 2 ms.
