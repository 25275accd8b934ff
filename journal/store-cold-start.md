# A cold start on a disk of few operations

## The problem

After a power loss on a disk capped at 22 operations a second, a member read for 13 to 15 s before it answered. If the quorum needed it, the promised
10 s were missed: [the check of 0.4.0](independent-check.md#what-it-found-in-040) saw 34.6 s to the first payment.

All figures here are from virtual machines of 4 cores, about 3 ms apart, with ext4 on a loop device, 4,000 channels and 400 payments a second.

## Where the operations went

We had blamed small reads, and then the kernel for splitting large ones. **Both guesses were wrong.** The block device's counters show about one
operation a megabyte, however a file is read:

| A log file of 60 MB, read | Operations |
|---|---|
| 16 KB at a time; 8 MB at a time; whole | 62; 59; 57 |
| Mapped, with huge pages | 72 |
| Directly; directly into huge pages | 121; 51 |

So the disk gives 22 MB a second, and the member read far more than its 44 MB log. After 12 minutes of load it read **258 MB**: an image of 73 MB and
every log file, of which the oldest is nearly all before the image. On a disk that stays slow, the files may grow to 1.5 GB.

| Also on that disk | Operations |
|---|---|
| An append and its sync | 8.4, so 450 ms. Over blocks that were written before: **3.0, so 140 ms** |
| Saving the mark: a new file, a rename and two syncs | Two such syncs, first 250 ms after the start |
| Verifying the history | A read and three syncs for every megabyte ever kept, with no pause |
| The parent's look at the image's owner | A megabyte and its read-ahead, for 50 bytes |
| The list of channels | 4.7 MB |
| The program | None: it is on another file system, whose cache that power loss spared. A real boot reads up to 30 MB more, before the member runs |

## Options

| Option | Why not |
|---|---|
| Read only the image and the log after it | Up to 150 MB, so 7 s, and it grows with the state |
| Save images more often | Each costs 73 operations of the same disk |
| Take the state from a live member, as a wiped disk does | The image must be written before the first acknowledgement, which costs what reading it does. It also makes a sound disk a forgetful one, so two hosts could not restart at once |
| Small log files, of which only the last is opened | A new file stops appends for three syncs, which is 1.2 s in every 6 |
| A note of where the log's end begins | It is synced, and costs operations, or is 30 s old after a power loss |
| **Take part from the end of the log, found by reading backwards** | Chosen. No stored format and no message changes |

## The design

A vote and an acknowledgement need the term and the last entries, but not the state. Each append already ends with a record that has a checksum, so
`scan.rs` finds the ends of appends by reading backwards, and `view.rs` shows raft-engine its files from one of those on. The first entry in view must be committed,
and the image no later than the commit index. Otherwise more is read, and in the end all. A cut that no sound append follows is never acted on.

The member then runs on a log whose beginning is a snapshot that it does not have yet. The rest is read a megabyte at a time, as far back as the image. While
another member reports a state that this one's log can bring up to date, it rests four times as long as it reads. Otherwise it reads at full speed. The first version
rested whenever the member appended, and so read at full speed during the election that everyone waited for, and rested after it even if nobody had a state.

**No recovery rule changes.** Its term and last entry are those that a whole reading gives, unless that finds damage. Damage is a disk that forgets, and
so the member is not whole until all is read: until then it is still the one disk that may. The model leaves loading out, because to the rules
it is only a member that stays behind for longer. The simulation starts a member this way in about one restart of five.

A disk that can be read within 0.2 s is read whole first, as before.

## Quicker commits

With no fault at all, three such disks took a payment 8 s, because it needs a dozen or more commits in turn. So a quick start was not enough.

- **Zeros.** While syncs take over 20 ms, each 2 MB that raft-engine allocates is filled at once. One append pays for the file system's journal, and the next six do not.
  It doubles the bytes, so quick disks and appends of a megabyte go without. Reusing old files would cost nothing, but their stale appends would hide the log's end from the scan.
- **The mark is overwritten in place** when its length is the same, which is one sector.
- **The history** syncs its folders once, and rests after each slow sync.
- **The lease had to remember longer.** Commits of 140 ms with one of 650 ms every 1.5 s parked the active 122 times in three minutes, since a slow commit counted
  half after a second. On a disk that is never quick it now counts half after four.
- **Saving an image** rests as loading does.

## Results

All three disks are capped. Hosts lose power under load and start again 3 to 5 s later, and seconds count from that start. Each row is one power loss.

| Build | Lose power | First answer | First new payment | 99% of channels |
|---|---|---|---|---|
| 0.4.0, capped for 30 s before | Two | 15.2 and 20.8 | Over 24.5, when the first old one ended | Not measured |
| From the log's end, with zeros; capped for 4 minutes before, down for 14 s | Two | 1.7 and 2.7 | 14.7, behind 10,000 | 23.3 |
| With the lease's longer memory | Two | 1.1 and 1.5 | 6.5 | **10.8** |
| The same | Two | | 7.0 | **12.1** |
| The same | All three | 0.8 to 1.8; a state at 6.0 | **13.5** | **19.1** |
| Resting by who has a state, and the ordered line of [backlogs](backlogs.md) | Two | 1.6 and 2.4 | 5.5 | **11.2** |
| The same | All three | | **14.0** | The run ended first |

From the third row on, the cap came with the power loss, and the lab's clock began 0.3 to 0.8 s after the start. The second row's hosts also failed payments back, because their
wallet was empty. The last run ended 12 s after its last fault, with 5,753 payments still under way, which the lab counts as lost. The others lost none, and [longer runs](#the-backlog) saw such backlogs end.

With no fault, about 3,200 payments were pending on such disks in 0.4.0, 2,000 with the zeros and the mark, and 1,400 with the lease's memory and the resting image. So a payment takes 3.5 s in place of 8.

**The target of 7 s is met only for the first payment, and 10 s is still missed in two ways.**

- *99% of channels.* The store commits 3 s after the start: 1.5 s of about 30 operations, and three syncs. By then 4,000 payments wait, so appends are large, get no zeros, and take
  500 ms. The sampled payments need a dozen of those. Fewer commits to a payment, or reused files, are what is left.
- *All three hosts.* Somebody must read a state, which at 22 MB a second is 3 to 7 s before any of the above. Each member could read a third and send it to the others.

Opening the whole log in place of its end holds up that member's appends, usually for under 30 ms but twice for over 2 s. We suspect the file system's 30 s commit, and did not confirm it.
In nine later reopenings raft-engine's recovery took 2 to 212 ms, so that is not it. Closing the old engine, which truncates the file, was not timed.

## The backlog

We traced every commit, and the block device's counters, through real power losses. The caps were in force for 15 to 35 s before.

**A backlog ends, but slowly.** With 1.44 MiB a commit, 10,400 pending payments took until 46 s after the start to fall to the usual 1,200. Commits took 0.5 to 1.6 s,
so the log carried 1 to 2.4 MB a second, and the load itself needs 1.1. From 13 to 30 s all three members also saved an image, which took about half of the operations.
Resting between its steps does not prevent that. With larger batches and 8 MB of zeros, 8,900 took 28 s after a loss of all three, of which the drain was 17. That run lost none of 80,289.

| Seconds from the start, with some of the changes below | Two hosts | All three |
|---|---|---|
| Opening the log's end: about 30 operations | 1.4 to 2.0 | 1.7 |
| The election and the leader's first commit | 0.6 to 0.9 | 0.5, and then 5.9 of reading a state |
| The dead holder's lease, a probe and the swap | 0.8; 2.3 if its last write commits only now | 2.7, with the instance's load |
| From the takeover to 99% of channels: 13 to 20 commits | 6.3 to 8.3 | 10 |

`experiments/slow-disk-drain.patch`, on `cc24ae9`, makes five changes. **They are not in the product.** On real capped disks the
[independent check](independent-check.md) had a cold start in 11.3 to 13.7 s with them, and 11.9 to 19.4 s without, and only with them did every takeover keep within 10 s.
The slower figures came after we had decided that the gain was unclear, so the patch deserves another trial. And `slow-disks.toml` has not passed with them. On a busy machine its 99% of channels took
7.4, 7.3 and 6.8 s with them, and 7.2 s twice without, against a limit of 7. The 6.8 and one 7.2 were invalid runs. An idle machine takes 6.7 s without them.

| Change | Why |
|---|---|
| After a commit of over 200 ms, a batch holds what would commit in 1.5 s, up to 3.75 MiB | A larger write costs one operation more a megabyte, on top of eight. A narrow link keeps its 1.44 MiB |
| 6 to 12 MB of zeros at once, where an overwrite is measured at under 3/5 of a growth | A round of commits behind a backlog took 340 ms in place of 620. The length is random, because with 8 MB all members paused together for 0.8 to 1.2 s, and the lease tripled that |
| For 10 s, a successor on a slow disk expects commits of 500 ms | Its first commits are small, so it parked at its first full ones, and parking resets busy connections |
| An image waits up to 30 s for a lull | See above. Its gain alone was not measured |
| Copies of a write wait for 3/2 of a commit, for 5/4 | Each costs a sync, which makes the next write late too. Its gain alone is within the noise |

`experiments/capped-disk.patch` makes the lab's slow disk count operations as these disks do, with `sync_ms = 45` for one. The runs below had the caps from 6 s before a
power loss of 5 s. The machine was busy with other work, some runs were invalid for that, and the state was small, which flatters the last column.

| Seconds to the first payment; to 99% of channels | Two hosts | All three |
|---|---|---|
| No change | 9.3; 19.2 and 8.4; 15.5 | 10.2; 14.7 |
| The lease, and larger batches | 7.7; 15.1 and 9.0; 16.9 | |
| The lease, and 8 MB of zeros | 8.0; 13.1 and 8.8; 12.8 | |
| All but the copies, with zeros wherever growth is slow | 6.1; 9.8 and 6.8; 9.3 and 6.9; 9.8 | 10.2; 13.0 |
| That, with zeros only where they gain | 6.7; 10.6 | 8.0; 11.6 |
| All five | 7.6; 9.8 | 9.4; 12.6 |
| *Real disks:* the lease, larger batches and 8 MB of zeros | 6.9; **11.0** | **14.8; 20.4** |
| *Real disks:* the lease, larger batches and the waiting image | 3.5; **10.6** | |

The real runs had about 3 s of outage, and the lab's clock began 0.3 to 1.1 s after the last start. They show no gain over the rows under [Results](#results) that one run could prove.

| Tried and dropped | |
|---|---|
| Long zeros on every slow disk | Where all syncs take 400 ms they gain nothing, and each cost 0.4 s: `slow-disks.toml` took 4.2 and 4.5 s to its first payment, for 3.5 |
| At most 100 ms between a commit and the next write | The next write then waited behind the last one's copies |
| A slow commit counts half after four seconds whenever commits take 60 ms | The successor waits out the longer lease. It was in the real runs, and the rows with two changes |

**What bounds the rest.** With two hosts, 2.8 to 5.2 s pass before there is an active, and a payment then needs a dozen or more commits of 140 ms at best. Two members' zeros still
coincide now and then, for up to 1.7 s. With all three, reading a state and waiting out a lease take 10.7 s before the first commit, so no pacing can meet 10 s.

Two ways are untried, because each changes a rule:

- *Date a dead holder's last head by an old sighting, or skip its lease, once a new process answers on its host.* That saves 1.5 to 2 s, but a duplicated host would then defeat promise 2.
- *Have each member read a third of the state.* That would save about 4 of 6 s. A state would then come from three disks, any one of which may be old.
