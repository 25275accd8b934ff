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
That was still 3.7 s a million on an idle machine, since each step waited for the one before. Eras are now folded side by side, and joined. The guess that this would not give
a node's runs was wrong: only a step that merges earlier eras must wait for them, and a test compares the manifests. Histories of 300, 100 and 30 million, built at once, each fitted into a run of 13 minutes with their measurements.

`picket-lab bench age --attempts 20000000`, once, at that load. Its starts are lower bounds, since its clock began after the node had:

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

## Later runs

Three runs of `c1483603` on an idle machine of 32 cores, beside `aged.toml` on one disk. Starts are left out, for that fault of the clock. The p99 is a payer's whole wait.

| | No history | 12 million | 120 million |
|---|---|---|---|
| A blank machine votes and can take over, s | 0.36; 0.32; 0.42 | 0.38; 0.34; 0.39 | 0.35; 0.39; 0.35 |
| Finding a cheat's HTLCs, s | 0 | 0.09; 0.10; 0.13 | 0.05; 0.04; 0.03 |
| One channel's last day, s | 0.01; 0.02; 0.02 | 0.10; 0.10; 0.13 | 0.15; 0.09; 0.08 |
| The active's memory, MB | 65; 65; 65 | 86; 87; 87 | 92; 88; 90 |
| The copy's share of its links, % | | 50; 60; 61 | 68; 80; 76 |
| The p99's rise, % | | 79; 36; 8 | 41; 69; 118 |

`aged.toml` took 314, 272 and 268 MB, and so failed once. Its outage's p99 was 2.80, 2.82 and 2.96 s.

Everything below is from single runs at a load of 60 to 150 on 32 cores. With the clock mended and before the last three changes, 36 million attempts gave a start in 0.80 s,
an export in 12.4 s and 56% of the links. The p99 through the node was 615 ms before the copy and 81 during it, which shows the noise.

| Change | Why | What it gave |
|---|---|---|
| A fold sorts 16,384 rows at a time | Sampling each instance showed one spike, at the fold | The spike fell from 51 to 68 MB to 20 to 28, and the active's peak in `aged.toml` from 307 to 286 |
| Pieces are served from pooled threads | Each started a thread, and moved a worker of the runtime | No gain shown |
| A turn of copying takes 20 s, not 5 | The link idled for 0.25 s at each end | No gain shown |
| An export fetches three pages at once, and formats each second and channel once | One page at a time left one of two query threads idle | No gain shown: 12.4 and 12.1 s |

A wrong guess was that syncing 8 MB at a time holds up the store. Beside a writer of 235 MB/s, a small sync's p99 was 4 to 9 ms whether that wrote 256 kB or 8 MB at a time, and 8 to 10 ms with no writer.
No thread was near a full core during a copy. The window stayed at about 10 pieces, where 6 fill the link, but late wake-ups doubled a piece's time.

`aged.toml` then failed for a new reason. A host that started again peaked at 354 MB, where it had taken 186. Between those builds the log had grown from 3.5 to 5.6 kB an attempt, which is the likely cause.

Three runs of 30 and 300 million attempts and of `aged.toml` did end on an idle machine, but their script was cut off by its time limit before it printed anything.

## At 300 million

The tries that gave nothing had put every size under one time limit, and making the largest history takes nearly nine minutes by itself. This time each size ran alone, as
`picket-lab bench age --alone --attempts N --closed-channels N`, which prints each figure as it comes. The build was `c4093dfa`, on an idle virtual machine of 32 AMD EPYC cores.

| | 30 million | Again | 300 million | Wanted |
|---|---|---|---|---|
| Making the history; the whole run, s | 45; 95 | 59; 116 | 518; 719 | |
| The cores' wait for their host, s in all | 0.2 | 31 | 15 | |
| From a start to `/health/standby`, s | 1.45 | 1.18 | 1.53 | 3 |
| The first `FeeReport`, s | 0.05 | 0.06 | 0.07 | |
| A blank machine votes and can take over, s | 0.48 | 0.73 | 0.61 | 30 |
| It holds everything, s | 10.6 | 12.4 | 99.3 | |
| The copy's share of its links, % | 79 | **68** | 85 | 70 |
| The p99's rise, % | 19 | **69** | 47 | 50 |
| Finding a cheat's HTLCs, s | 0.10 | 0.17 | 0.08 | 1 |
| One channel's last day, s | 0.13 | 0.20 | 0.13 | 0.5 |
| The active's memory, MB | 99 | 96 | 104 | 50 more |
| Exporting the last day, s | **5.5** | **7.6** | **7.4** | 4.9 |
| That is, ns a forward | 335 | 458 | 392 | 258 for a full day |

With no history the active took 85 MB in each of three runs, on another machine, which was busy. Apart from the copy, ten times the age cost 6 to 8 MB, and less time than two runs of one size differ by.

`aged.toml` passed twice at full size. The outage's p99 was 2.65 and 2.71 s, a host protected the node again within 1.04 and 0.84 s, and memory was 280 and 265 MB.
A third run was cut off by the clock after 165 s, of which setting up takes about 150, and gave no figures.

`a_host_that_was_wiped_after_the_conversion_punishes_older_htlcs_through_power_losses`, in `lab/runner/tests/age/conversion.rs`, passed six times of six on the busy machine. Each run draws its own moments to cut the power.

### Where an export's time goes

One `perf record` of an export of 2.2 million forwards, at a load of about 250, so only its CPU time means anything.

| Stage | CPU, ns a forward | Largest part |
|---|---|---|
| The node reads, verifies and encodes, two pages at a time | 258 | None is over 8%. SHA-256 is 7% |
| The command decodes | 102 | Varints |
| It prints, on one thread | 193 | 30% is two loads of the channels' texts, probably cache misses |

The guess that one function was to blame was wrong. Printing alone would take 3.7 s for a day. The rest is probably waiting, which was not measured: each page holds one of
the two places for queries while a write commits, to prove its answer current, and while it reads the disk. Nothing was changed, since that machine could not have shown a gain.

## What remains

- **An export misses its target by half.** One streamed call would wait for one commit, where a day's pages wait for 190.
- **The copy missed both its targets in one run of three**, that in which the machine's host was busiest. 300 million attempts ran only once. On two links of 50 Mbit/s the copy used 81%.
- Nothing reads the arbiters' files back, so damage there is found only when a host needs that block. The other arbiter has it too.
- A blank host still fetches unconverted segments one at a time.
