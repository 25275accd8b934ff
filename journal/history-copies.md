# Three copies of the history

[age.md](age.md) has the design of runs. This is about getting them to a blank host, and to the arbiters.

## The problem

0.6.0 fetched one segment at a time, from both hosts at once, with three syncs each, and was not ready until it had them all: 133 s at 8 GB.
While a host was away, new history had two copies, so five members would not have survived two losses.

## Copying

A copy should use 70% of its links, and lift a forward's p99 by at most half. Those conflict, because TCP fills a link's queue before it slows, and commits wait in that queue.

| Option | Why not |
|---|---|
| One stream for each file | It fills the queue, which is 100 ms on the lab's links |
| A setting for the rate | No default fits both 100 Mbit/s and 10 Gbit/s |
| Slow down when commits do | The blank host does not see the active's commits, and the harm is done by then |
| **Pieces of 64 KiB, in a window that follows their delay** | Chosen. The delay includes the other host's disk, so one rule spares both |

Only the last was built. Its unit test models one link for five seconds:

| Mbit/s | Round trip, ms | Noise, up to ms | Share used, first rule | Share used | Mean queue, ms |
|---|---|---|---|---|---|
| 100 | 2 | 0 | 0.92 | 0.98 | 5.6 |
| 1,000 | 2 | 0 | 1.00 | 1.00 | 2.4 |
| 1,000 | 35 | 0 | 0.93 | 0.93 | 2.7 |
| 10,000 | 2 | 0 | 1.00 | 1.00 | 1.4 |
| 100 | 2 | 20 | **0.39** | 0.95 | 6.9 |
| 1,000 | 2 | 20 | **0.18** | 0.80 | 1.0 |

The first rule shrank the window when a round's quickest answer was late. A small window has few answers in a round, so noise kept it small. Now 24 in a row must be late.
On a slow link the queue is about one piece, which is 10 ms at 50 Mbit/s.

Pieces are written unverified. One walk of the file's tree then checks each block, and fetches a bad one again. The same walk resumes a copy after a power loss, and scrubs.

The design had `/health/standby` stop waiting for the copy. A script that follows 0.6.0's runbook would then have wiped three disks in a row. So that check still waits,
for names and sizes only, and `/health/ready` does not.

## Arbiters

The design had arbiters keep segments, which a lone host would fold again from an older manifest. They keep the runs instead, and are two more places to ask for a block.
That needs no step back in the log, and a penalty does not wait for three weeks to be folded. It costs three times the traffic, about 100 kB/s for each arbiter.

- Files are encrypted with ChaCha20 and no tag, so offsets hold. Readers have hashes from the log. Each name has a key of its own, and holds the file's hash.
  Naming a segment by its number alone would have used one stream twice after a store was put back. An arbiter still learns each table's size.
- A file goes to the arbiters before the log names it. A loop with no memory then compares their lists with the log, which covers takeovers and replaced arbiters.
- The cluster test failed at first, because the arbiters had been left out of a reader's sources.

## The lab's history

The lab folds with the node's own code, and logs the result in an epoch of its own, so the node has no way in for a made-up past. One thread took 68 s for 10 million attempts,
and all tables at once 78 s for 20 million, at a load of about 100 on 32 cores. With 500,000 closes in place of 50,000 that took 230 s, at a load of 140 to 180. Both the load and [pruning](history-tables.md#penalties) were to blame.
Folding eras side by side would be quicker, but would not give the runs that a node has.

`picket-lab bench age --attempts 20000000`, once, at that load:

| | No history | 2 million attempts, 50,000 closes | 20 million, 500,000 closes | Wanted |
|---|---|---|---|---|
| From a start to `/health/standby`, s | 0.26 | 0.78 | 0.75 | 3 |
| The first `FeeReport`, s | 0.05 | 0.06 | 0.04 | |
| A blank machine votes and can take over, s | 0.43 | 0.60 | 0.62 | 30 |
| Finding a cheat's HTLCs, s | 0.003 | 0.14 | 0.08 | 1 |
| One channel's forwards of the last day, s | 0.03 | 0.16 | 0.20 | 0.5 |
| The active's memory, MB | 79 | 98 | 97 | 50 more |

`aged.toml` passed at a quarter of its peers, with 12.5 million attempts. With all its peers and 50 million it was invalid: the lab started 15% of the payments late, and the outage's p99 was 28 s.
No safety count rose, each host was back within 4 s, and the active took 279 MB.

## What remains

- **The copy's two targets are not shown.** On two links of 50 Mbit/s it used 81%. On two of 1 Gbit/s it used 12 to 20%, while the threads that carry the lab's packets waited for a core.
  A payment's p99 before and during a copy was 87 and 124 ms, 399 and 184, 158 and 322, and 131 and 453. It needs a quiet machine, as do `aged.toml` and 300 million attempts.
- Nothing reads the arbiters' files back, so damage there is found only when a host needs that block. The other arbiter has it too.
- A blank host still fetches unconverted segments one at a time.
