# History that does not slow with age

[history.md](history.md) has the design that this replaces at format level 2. [history-books.md](history-books.md) has the books' part, and [history-copies.md](history-copies.md) copying, the arbiters and the lab's figures.

## The problem

At 400 payments a second history grows by 2.3 GB, or 2,200 segments, a day. With 8 GB, 0.6.0 took 70 s to be ready, 133 s to replace
a host, 27 s to find a cheat's HTLCs and 8 s for one channel's day. We want 3 s, 30 s, 1 s and 0.5 s at any age, in 50 MB.

There is one cause. The log holds one hash, and only a segment vouches for the one before it. So nothing is trusted until everything
after it has been read, nothing can be deleted, and a gap takes away the proof of all that is older.

## What was compared

`experiments/history-engines` writes the same rows to four stores:

| Store | What it is |
|---|---|
| redb 5.0 | A B-tree, with 16 MB of cache |
| fjall 3.1 | A log-structured tree, with 16 MB of cache. Sorted batches go straight into tables, without its journal |
| parquet 60.3 | Sorted files with groups of 16,384 rows, delta-coded and not compressed. Eight of a tier are merged into one |
| tree | The same merging. A file is postcard blocks of 512 rows, under an index that holds each child's SHA-256 |

```sh
cd experiments/history-engines && cargo build --release
./run.sh target/release/history-engines /tmp penalty 10000000
```

The rows are made up: 4,000 channels with Zipf 0.9, uneven holding times, random hashes, and 222 settled forwards a second. A synced
batch is 50,000 rows, or 5,000 paid hashes. Each question ran in a new process with the files evicted from the page cache, three times in turn,
and **every answer was compared with the generator's**. Each write ran once. The machine had 32 cores and a load of 100 to 160, so trust
CPU time and bytes over wall time. `results.txt` has every run.

The questions are the HTLCs of one commitment of the tenth busiest channel, one hash, and the newer half of the hundredth busiest channel's forwards.
`ledger-by-channel` holds each forward under both of its channels. Amplification is the bytes passed to `write` over the bytes kept.

| Set, millions | Store | Bytes a record | Amplification | CPU to write, µs | Peak MB, writing; asking | Open, ms | Question, ms | Its CPU, ms | Its kB read |
|---|---|---|---|---|---|---|---|---|---|
| penalty, 1 | tree | 28 | 1.8 | 0.6 | 9; 4 |  | 2.6 to 3.5 | 1.3 to 1.6 | 233 |
|  | parquet | 24 | 1.8 | 0.9 | 21; 7 |  | 17 to 30 | 13 to 17 | 6,074 |
|  | fjall | 36 | 3.2 | 2.4 | 24; 5 | 6.7 to 14 | 1.4 to 5.3 | 1.2 to 2.2 | 360 |
|  | redb | 100 | 5.5 | 2.5 | 27; 4 | 2.1 to 14 | 1.2 to 5.3 | 0.6 to 1.0 | 406 |
| penalty, 10 | tree | 28 | 3.0 | 0.9 | 9; 4 |  | 1.5 to 2.0 | 1.0 to 1.4 | 201 |
|  | parquet | 24 | 3.0 | 1.2 | 23; 8 |  | 19 to 31 | 16 to 22 | 9,896 |
|  | fjall | 36 | 3.1 | 3.0 | 54; 9 | 2.2 to 31 | 1.5 to 8.7 | 1.1 to 6.2 | 672 to 2,138 |
|  | redb | 94 | 9.9 | 3.6 | 27; 4 | 1.5 to 5.6 | 1.1 to 1.5 | 0.5 to 0.6 | 401 |
| paid, 0.1 | tree | 38 | 1.8 | 0.6 | 5; 4 |  | 2.1 to 6.0 | 1.2 to 1.5 | 184 |
|  | parquet | 33 | 1.8 | 1.1 | 12; 6 |  | 10 to 14 | 6.3 to 7.7 | 1,159 |
|  | fjall | 51 | 3.2 | 3.2 | 7; 5 | 3.9 to 12 | 0.8 to 1.0 | 0.6 to 0.9 | 90 |
|  | redb | 137 | 5.3 | 3.1 | 19; 4 | 1.6 to 4.9 | 0.5 to 0.6 | 0.3 to 0.4 | 33 |
| paid, 1 | tree | 38 | 3.0 | 1.1 | 5; 4 |  | 2.2 to 3.3 | 1.0 to 1.4 | 143 |
|  | parquet | 33 | 3.0 | 1.2 | 21; 7 |  | 17 to 29 | 13 to 14 | 4,370 |
|  | fjall | 50 | 7.4 | 6.9 | 22; 5 | 2.6 to 20 | 1.5 to 5.8 | 0.9 to 3.3 | 324 to 1,454 |
|  | redb | 89 | 62.9 | 14.7 | 23; 4 | 1.2 to 5.2 | 0.7 to 5.8 | 0.4 to 0.5 | 25 |
| ledger-by-channel, 0.5 | tree | 38 | 1.8 | 0.6 | 10; 4 |  | 3.1 to 11 | 1.4 to 1.8 | 233 |
|  | parquet | 27 | 1.9 | 2.1 | 17; 7 |  | 15 to 37 | 13 to 16 | 4,846 |
|  | fjall | 53 | 2.8 | 3.1 | 23; 5 | 3.9 to 11 | 1.3 to 4.2 | 1.0 to 1.4 | 336 |
|  | redb | 157 | 5.6 | 3.6 | 25; 4 | 2.2 to 4.0 | 1.5 to 3.2 | 0.8 to 2.6 | 70 |
| ledger-by-channel, 5 | tree | 37 | 3.0 | 1.1 | 10; 4 |  | 6.8 to 21 | 2.2 to 2.9 | 967 |
|  | parquet | 23 | 3.4 | 3.3 | 18; 8 |  | 15 to 27 | 12 to 16 | 8,278 |
|  | fjall | 54 | 2.7 | 4.5 | 72; 11 | 2.1 to 55 | 6.6 to 26 | 3.3 to 20 | 1,462 to 8,589 |
|  | redb | 145 | 11.8 | 5.6 | 26; 5 | 1.5 to 5.4 | 11 to 23 | 4.3 to 6.2 | 426 |
| ledger-by-time, 0.5 | tree | 26 | 1.8 | 0.4 | 10; 4 |  | 29 to 35 | 21 to 23 | 6,414 |
|  | parquet | 16 | 1.8 | 1.1 | 15; 7 |  | 39 to 77 | 32 to 39 | 4,207 |
|  | fjall | 32 | 1.0 | 0.5 | 9; 13 | 6.6 to 9.4 | 89 to 153 | 70 to 93 | 7,913 to 7,987 |
|  | redb | 36 | 1.0 | 0.9 | 25; 13 | 0.9 to 13 | 70 to 215 | 42 to 48 | 9,093 to 9,101 |
| ledger-by-time, 5 | tree | 26 | 2.6 | 0.6 | 10; 4 |  | 245 to 291 | 185 to 242 | 64,041 to 64,303 |
|  | parquet | 16 | 2.6 | 1.4 | 17; 7 |  | 328 to 432 | 266 to 290 | 41,378 |
|  | fjall | 32 | 1.0 | 0.4 | 9; 24 | 19 to 75 | 887 to 1,454 | 724 to 729 | 79,872 |
|  | redb | 36 | 1.0 | 0.9 | 25; 22 | 22 to 37 | 583 to 768 | 368 to 468 | 97,399 to 97,436 |

Sorted files have nothing to open: their question includes opening each file. Only the tree's figures include checking SHA-256.

One more run gave the tree two whole days by channel, 38.4 million forwards. That channel's last day, 45,082 rows, took 8.3 to 10 ms, with
7.1 to 8.2 ms of CPU and 4,989 kB read. Writing peaked at 14 MB.

| | redb, fjall | Parquet | Tree |
|---|---|---|---|
| What the log can vouch for | Nothing in the files, which change and differ by host. It would take a second tree of hashes, over the rows | A file's hash. For less than a file, a list of hashes beside it | The root, which covers each block |
| Proof that a row is absent | None. An old disk passes its checksums and says "no such key" | With that list | Yes |
| Copying | Row by row, and inserting again | Files | Files or blocks, each checked as it comes |
| Asking a host for what this one lacks | Trust its answer | Ranges, with that list | Blocks |
| The same bytes on every host | No | Only with one version of the library, which the footer names | Yes, held by golden bytes |

**The choice is the tree, with Parquet for forwards that leave.** Speed does not decide it: all four find a cheat's HTLCs within 40 ms.
The second row does. Any start may be from an old disk, and an engine's "no" would then pay a hash twice. What would mend that is the tree itself,
which is about 100 lines on postcard and ring. Parquet is the smallest, by 15% for penalty data and 37% for the ledger, and ordinary tools read it.

Wrong guesses, and what the figures do not show:

- One ledger in order of time is not enough. Scanning 2.5 million forwards took 0.2 s of CPU, so a day's 19 million would take 1.6 s. It needs the copy by channel.
- So **history grows by a tenth** until channels close: 28 bytes an HTLC and 63 a forward make 73 an attempt, against 66.
- Parquet's reader used no page index and read every column. A tuned one would read far less.
- The disk is virtual, and its host may have cached what we evicted. Opening after a crash, copying and pruning were not measured.

## The design

[The manual](../docs/internals/history.md) says what was built. Segments stay as the way in, and every eight are folded into one run for each table. A row is written
four times: in its segment, and in runs of 8, 64 and 512. The large tables stop there, so that no step needs a gigabyte of room. The others go on, so that
a lookup reads a number of runs that grows with the logarithm of age.

At level 2 the log holds the manifest's root, the hash of each unfolded segment, how far forwards are archived, and the roots of runs that are written off.

### What changed from the first design

| First design | Built | Why |
|---|---|---|
| Convert eras newest first, since that is how the chain verifies | Fold oldest first, always. Conversion is a backlog, and has no code of its own | Newest first gives a query three kinds of source, and the books no balance until the end. Now there is one boundary, and level 1 is the case where it is at 0. The price is that a start during the conversion reads the remaining segments, as 0.6.0 did. Its queries needed that anyway |
| Folds and merges are separate jobs | A step merges its new rows straight into the runs that are due | One record and one new file for each table, and no file that lives for a moment |
| The manifest is read by block | It is read whole, once | Queries choose runs by the sums in it. It grows by three rows an era, under 1 MB a year at full rate. **So one thing that a first query reads does grow with age** |
| Each row of the manifest says whether its run is archived or written off | The log says so | The manifest then follows from the segments alone, and a host can make it again |
| Runs can be "unverified" | A lost segment holds folding up until it is put back or written off | It already stops payments and the books, so an operator is there. The write-off logs the hash below the gap |
| Each run ends with a MAC, to rebuild a manifest | Penalties and `picket recover` read the manifests that they find | A row that is wrong matches no output, and does no harm |
| Arbiters keep segments, and the log returns to the base | Arbiters keep the runs since the base | A host that comes back alone can read at once |
| Before it reports a converted era, a host compares a digest of its rows with the segments' | It reads each block back against its hash, and all three hosts must have done the step | The digest would come from the same functions as the rows. Tests compare each table's answers with the old reader's |
| Converted segments go at once, and other replaced files after a day | All stay for a day, up to 8 GiB | One rule. A small node can then still have its store put back on the day of the conversion |

### Deleting

"A committed record replaced it" was not enough as a rule, because a host that was away sees only a later image. Counting steps was not enough either:
after a store is put back, another history reaches the same numbers. So a table keeps the hash of each folded segment, at 34 bytes a megabyte, and a manifest names its
last segment. The log's manifest covers another exactly if it has that hash. The sweep needs no record of its own, and a crash at any point of it costs nothing.

A crash between a step's runs and its manifest can leave runs that nothing lists. They stay for ever if the others have merged theirs away before this host is back.

### The model

`lab/sim/tests/folding_model.rs` tries every order of steps, copies, deletions, power losses, takeovers, and empty or old disks. No row is lost, no host
deletes its last copy of one, and some machine has each file that the true log names.

| Machines | Segments | Disks fail | The store is put back | States |
|---|---|---|---|---|
| 3 | 3 | One at a time | No | 43,893 |
| 3 | 3 | No | Yes | 129,038 |
| 3 | 2 | One at a time | Yes | 12,386 |
| 5 | 2 | Two at a time | No | 323,560 |
| 3, run once | 3 | One at a time | Yes | 540,955 |

Five machines with three segments and both faults had not ended after eight minutes. Each of seven rules fails the model when it is left out.
Two were not in the first design: the active deletes nothing on a step that it has only appended, and it keeps no report, since that host may have been replaced.
It asks afresh, each host looks at its disk to answer, and the answers are dropped if a host's address changed meanwhile.

### A store that is put back by more than a day

Its manifest names files that are gone. Three answers were weighed.

| Answer | Why not |
|---|---|
| Roll the history forward to the newest manifest on the disks | The books would have lines that the state never had, and payments' indexes would be used twice |
| Cut the newer runs back | Rows of penalty data do not name their segment, and pruned ones are gone |
| **Treat them as lost, and keep the newer files** | Chosen. Penalties search those too, so no funds depend on it. Payments are refused and reports fail until the write-off |

This is a loss against 0.6.0, where any older store found its segments. It takes old disks on all three hosts, and every channel is then stale too.

### One instance for days

With three machines it folds nothing, since a run would be on one disk. Starts and queries then slow as in 0.6.0, by the segments of those days alone, and an
alert says so. The log keeps up to 1 MiB about them, which is two weeks of hashes, and the oldest then fall back on their chain. With an arbiter, it folds.

### A conversion, measured once

Three hosts converted 575 made-up segments of level 1, from 8.5 million attempts, while a payment was forwarded every few seconds. Our crates were built
at opt-level 1, on 32 cores with a load of 130, so the times are far from the best.

| | |
|---|---|
| Reading the segments | 10 s |
| 71 steps | 165 s, of which the era's merge took over 15 |
| The history, before and after | 603 and 617 MB |

So the guess of a tenth more was wrong: storing each row relative to the one before leaves 2%. The refusal first asked for 1,968 MB here, with two eras and 40 bytes a forward. It now
asks for one era and about a quarter, which is an allowance and no bound. Each step checks the room again, and waits with a remark if it is short.

### What went wrong on the way

- A manifest that was written off still counted as a file to hold, so no host was whole again and folding never resumed. The model has no write-offs, and the first test called the fold directly.
- Folding again took its own manifest for another history's if the next segment was written off, and repeated that step for ever.
  Mended, it made other bytes, because the log had dropped that segment's paid hashes. The log now keeps those for good.
- Each check read the whole record of segments' hashes, which grows by 50 MB a year. It now reads the slots of unfolded segments only.

The old reader, that record and the votes below a gap are not dead: level 1 and the unfolded segments use them.

### Not built

- Rebuilding a manifest that all hosts have lost, with the files that it replaced. Each run says what it is, so a command could. Today the write-off gives up all that it listed, except for penalties.
- Importing from LND, which [has its own design](moving-in.md).

## The four wrong answers

| Bug | What ends it at level 2 | What no design can mend |
|---|---|---|
| [crews 1](bugs/crews-1.md) | Every hash is in the log or under the manifest, so a gap takes no proof away | A segment below a gap from level 1, whose hash nobody recorded |
| [desk 1](bugs/desk-1.md) | The chain's state logs a block's reversal itself | A block that was booked before level 2 |
| [packs 5](bugs/packs-5.md) | A paid hash stays in the log until a run has it | Payments written off before level 2 |
| [books 5](bugs/books-5.md) | Summaries are the index, which the log vouches for. Sums in it also end [edge 19](bugs/edge-19.md) | |

## Queries

Sixteen waiting calls of `FeeReport` took all 16 threads for reads, kept six cores busy, and lifted the p99 of a forward from 13 to 313 ms. A call also went on after its caller had gone.

Reports now have two threads of their own, and lists of payments and invoices two more. They read at niceness 10, on a thread that begins after the snapshot is taken, so that it never holds
the lock that forwarding needs. Lookups by hash keep their priority, since paying waits for them, and only one makes the first pass. Every query stops at its next segment once its caller has gone.

The thread knows its caller, and `Archive::find` is the one place that asks. An argument would have changed every query and three traits. One lock around the first pass
of all readers was rejected: a penalty would then wait for a thread of low priority. [history-tables.md](history-tables.md#sixteen-queries) measures it again.
