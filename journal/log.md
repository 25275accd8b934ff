# The log: one fenced write in flight

## The problem

Each step of a payment waits for a quorum, so commits are on every payment's path and their bytes
count against 3 KB a forward. The starting trials on etcd 3.4.23 set the terms: a fenced append of
2 KB takes 1.6 ms and one of 256 KB 4.1 ms; concurrent requests on one connection are reordered half
the time; a write sent to a follower as the leader dies hangs 5 to 7 s, and one committed 5 s after
its client gave up. So we keep one write in flight, and never abandon it. (On our own store, [writes later came to overlap](overlapping-writes.md).)

## What we measured

`cargo test --release -p picket-log --test etcd -- --ignored --no-capture`, on a loaded machine (load
about 100 on 32 cores), from `append` to the gate's wake-up, with a standby watching:

| Record | p50 | p99 |
|---|---|---|
| 600 B | 1.8 to 2.5 ms | 8 to 16 ms |
| 32 KB | 2.1 ms | 12 ms |
| 250 KB | 4.3 ms | 17 ms |

A cold load of the longest log that small batches make (27,048 batches, 16 MB) took 187 ms, without
the application's `apply`. We did not separate compaction's share of the p99 from the machine's load.

### The size of a batch

On separate machines the log bounded the rate at 2,850 payments a second. Commits ran back to back, at
18 ms for about 220 KB, with the node at half its cores. We do not know how much of that time was the round
trip and how much the link's width. A fixed 1 MiB would help in the first case. In the second it would
take longer than the 40 ms after which a write is copied, and the copies would narrow the link further.

So a batch may be as large as would commit in 30 ms at the pace of the last write, from 256 KiB to 1 MiB.
Draining 40 MiB into three real members, three times each in turn, on a loaded machine:

| Delay added to each answer | MB/s at 256 KiB | MB/s with growth | Mean commit, ms |
|---|---|---|---|
| None | 35, 39, 39 | 48, 66, 61 | 7, then 14 to 19 |
| 6 ms | 19, 19, 19 | 41, 48, 46 | 13, then 20 to 22 |
| 12 ms | 12, 12, 11 | 33, 29, 24 | 23, then 27 to 32 |

It has not run on separate machines. A store that takes 30 ms for 256 KiB gains nothing. etcd keeps some
thousands of recent entries in memory, so a rate that fills larger batches for minutes raises its memory in
proportion.

## Decisions

The options not chosen here were turned down on paper, and not built.

- **Resending.** Copies of a 1 MiB batch to three members every 40 ms would put 225 MB into a store
  that stalls for 3 s. Backing off instead would make the holder slower to come back than a
  standby's probes, and so turn stalls into takeovers. Writes over 8 KB are hedged with a probe,
  and copied only when a probe commits and so shows them missing. That costs one more commit time.
- **The chain is the AEAD tags.** Each tag covers the previous tag, so the chain needs no second
  hash and the head carries 16 bytes. A batch has 28 bytes of framing and a 23-byte key, and the head
  is about 105 bytes of text: about 170 bytes an append. A binary head would save some 60 of them and
  could not be read with `etcdctl`.
- **Nonces.** Epoch and sequence look unique, but a store restored from an old copy can hand both out
  again. Random 96-bit nonces reach their safe limit of 2^32 in 25 days at 2,000 appends a second.
  Each holder derives its own key from its random id, and the sequence is the nonce.
- **A load does not read one revision.** The starting design did, and started again if that revision
  was compacted. With compaction every 3 s, a load of hundreds of megabytes might never finish.
  Batches never change and are chained, so we read pages at any revision and restart only if the next
  batch has been trimmed.
- **Trimming rides on appends**, 64 keys at a time, so it is fenced for free and no single write
  deletes 27,000 keys.
- **A mark is epoch, holder and sequence, with no hash.** One holder writes one straight history, and
  the takeover records say where each epoch ended. So a mark can be checked after its batch is trimmed.
- **The parent's release takes two round trips**, a read and a fenced swap. One unconditional put
  would save about a millisecond and would be the only unfenced write.

## What the simulation found

`lab/sim` runs this code over a fake store. Its first thousands of seeds found two faults in the
product, described in `lease.md` (a stall counted as probes) and `gate.md` (reestablishing under a
stopped clock), and one in itself (a frozen process's inputs could be reordered). Neither fault lost a
committed record.

The first run of a million seeds found a third: seed 423,042 moved the lease although only the store
misbehaved. On a slow store the holder kept its resends back until 150 ms before its deadline, while
standbys began to count probes 350 ms before it. One swallowed write and a stall just then left a
standby with enough probes. The holder now stops holding back when probing begins. With that, all
1,000,000 seeds pass.

The model check covers two instances and four writes in CI. With five writes it explored 1,206,041
states and found no violation, and each of seven rules left out broke the promise that it serves.
