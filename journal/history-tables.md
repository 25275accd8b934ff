# Runs, and the tables for penalties, paying and forwards

[age.md](age.md) has the problem and the choice of a file format. This is what changed in the building.

## The run

| Planned | Built | Why |
|---|---|---|
| Leaves of 512 rows | Leaves of 16 KB | An invoice is kilobytes, and an HTLC 28 bytes |
| A trailer under a MAC | The trailer is part of the root block | Every byte is then under the root's hash, and copying needs to know no table. Two empty runs also get different names, so deleting one spares the other |
| Keys that count forwards from the first | The segment, and the place in it | A fold needs no count of what came before, which a write-off would lose |
| A Days table | None | The books keep each day's total, and the manifest each run's sums |

A scan asks about each subtree only once the rows before it have been taken, so an offset is counted off unread. A merge of scans looks one row ahead, which breaks that.
So a query for several channels reads the rows that it skips.

## Penalties

Spans only saves time: where it cannot be read, every era is searched, and the answer is still whole. The history decodes an HTLC to sort it, and a test in the chain's crate keeps the two forms alike.

Pruning walks Closes beside the rows that it merges, since both are sorted by channel. It keeps no count of dead rows: an era's are its rows, less those that Spans gives to open channels.
That count reads all of Spans once an era, which by estimate is 70 MB after a year at full rate.

At first every step walked all of Closes, twice. Keys are random, so 4,000 open channels touch most leaves, and skipping saved little. A close is logged after its channel's HTLCs,
so a step now reads only the closes of the segments that it merges, and all of them once an era. Were a close ever logged first, its rows would only stay longer.
Building 20 million attempts with 500,000 closes took 117 s before and 66 s after, in one run of each, side by side at a load of 60 to 90 on 32 cores.

## Paying

See [packs 5](bugs/packs-5.md). Rebuilding a lost block of Hashes from Own was left out. It helps only if all three hosts lose the one and keep the other, and the rule of dates still applies then.

## The export

The aim was a day of 19 million forwards in 4.9 s, against 49 s. **It has not been shown.** The machine had 32 cores and was overloaded, and reports run at a low priority, so trust CPU time over wall time.
The active's CPU includes its other work, about 0.3 of a core.

| `picket forwards --csv` | Forwards, millions | Load | Wall, s | The command's CPU, s | The active's, s |
|---|---|---|---|---|---|
| 0.6.0's command, on runs | 5.5 | 65 | 10.1 | 7.0 | 5.0 |
| LND's events, eight pages at once (commit 0dc1f897) | 5.5 | 69 | 7.7 | 6.2 | 4.5 |
| Columns, six runs | 19 | 99 to 182 | 15.1 to 19.5 | 4.1 to 5.2 | 6.0 to 10.6 |
| Columns, through a standby | 19 | 130 | 33.8 | 4.3 | 11.7 |

The wrong guess was that the command's CSV writer was the cost. LND's event has twelve fields and two strings, and costs both ends. In columns, each channel and alias is sent and escaped once a page, and
the command's CPU for a row fell from 1.3 to 0.24 µs. They are a flag on LND's call, so the command also works with an active of 0.6.0.
Each page still waits for a commit. [Three are now fetched at a time](history-copies.md#later-runs).

## Sixteen queries

400 payments a second on 4,000 channels, with 10 million attempts of history. Eight callers asked for `FeeReport` and eight for a scan of all forwards, without pause.

Separate runs showed only the machine's load of 80 to 116: the p99 through the node was 27, 259 and 1,037 ms without queries, and 49 and 808 ms with them.
So one run of 120 s switched them on and off every 5 s, by hanging up. These are the quartiles of 48 seconds each, of the payers' whole wait, round trips included:

| | A second's p50, ms | Its p99, ms |
|---|---|---|
| No queries | 78, 95, 136 | 306, 334, 455 |
| Sixteen | 80, 98, 173 | 305, 333, 496 |

`WalletBalance` took 36 ms at most, where in 0.6.0 it got no answer. An effect of a few milliseconds would be hidden.

That run found a fault: no `FeeReport` ended, since each queued three times behind the scans, which were queries for 199 idle channels. It now queues once, and a run is read whole only if
it has over 128 of the channels asked for. The figures are from before that. At level 1, a query by channel still holds one of the two threads until it has read its period.

## Archiving

The setting is in each host's file, since it spends that host's disk. A host reports only a file that its own process has written and read back: one that merely has the name may be another history's.
One era leaves at a time, so a host without the setting stops the others after one file. The least age is 31 days, which keeps `FeeReport` from needing an archived row.
It is off by default because a query for archived detail fails.
