# The store member as a process

`picket-consensus` does no I/O. This is about what `crates/store` puts around it: the disk, the threads,
the connections and the parent. It replaced etcd and its supervisor, whose last commit is `8553eed`.

**Every time here is from a shared 32-core machine at a load average of 100 to 190, so it is only an
indication.** The goal of about 1 ms for a 2 KB commit has not been checked on a quiet one.

## The log library

Both candidates were timed for the prototype, and read for this. Neither was timed again.

| | raft-engine 0.4.2 (chosen) | raft-log 0.4.6 |
|---|---|---|
| A synced append of 2 KB / 256 KB; a plain file takes 0.34 / 0.55 ms | 0.34 / 0.75 ms | 0.48 / 0.97 ms |
| Who syncs | The caller | A thread of its own |
| A torn last write | Cut off at the first bad checksum | Cut off only if the file is short or the rest is zeros. Otherwise it does not open |
| Old files are deleted by | The caller, on any thread | The thread that syncs, which then syncs the folder |
| Dependencies | 63, with protobuf 2 | 27 |

The torn write decided it. A disk that does not open is set aside, so with raft-log one power loss on all
three hosts could set all three aside. Its deletions would also hold up commits. raft-engine's protobuf is
the one that raft-rs brings anyway.

What raft-engine needed from us:

- **It cannot tell damage from a torn write** anywhere in its newest file, and silently drops all that follows.
  That is safe, since it makes an old disk, but nobody would hear of it. So each append carries a count,
  and an unsynced file gets that count every 100 ms. A log that falls short of the file is damaged. Damage to
  the last 100 ms before a stop still passes for a torn write.
- **A new file costs three syncs, during which nothing is appended.** With the prototype's 32 MB files,
  400 ms disks and 1.5 MB/s, that works out at 1.2 s every 20 s. So files may grow to 512 MB, and the member
  begins one after each image, if one of its last four syncs took under 20 ms. The first version looked at the last
  sync alone, which a busy machine fails by chance. A slow disk can hold about 1.5 GB of log.
- **A full disk can leave an empty next file**, which makes the real newest one look damaged. Such files are
  deleted at a start. Equal disks fill together, so this could have set all three aside.
- **It panics** on a failed sync, and on a gap. The first ends the process, and the second is damage.
- `Engine::sync` does nothing, since it writes an empty batch. A start syncs the files itself, all at once and beside the loading.

A wrong guess: that its errors for damage are all `Corruption`. A test that flips a bit in every byte of the files found one
that turns on the flag for compression, and comes back as `Other`. The member would have retried for ever.

## Advisories

`cargo audit` finds nothing in the 429 crates, but the only copy of the RustSec database to be had is from February
2025. The prototype's copy, from August 2026, had two, and both still apply:

| Advisory | Bearing |
|---|---|
| RUSTSEC-2024-0437: protobuf 2.28 overflows its stack on nested input | Frames are postcard. Protobuf is parsed only from the member's own log, after its checksum |
| RUSTSEC-2025-0057: fxhash is unmaintained | raft-rs hashes three member numbers with it |

## Threads

| Thread | Does |
|---|---|
| main | The member, TLS and every socket, as tasks of one Tokio runtime |
| `store-log` | Appends and syncs. All that gathers during one sync goes into the next |
| `store-image` | Saves an image, a megabyte at a time, and deletes old log files |
| `store-watch` | Checks every 100 ms that the files are still the ones that the member writes |

So a commit changes threads only to reach the disk and come back. The report is served by the main thread
too, so a member that hangs cannot claim to be well.

| One write in flight, over TLS, in three runs | p50 | Longest |
|---|---|---|
| 500 of 2 KB | 3.0, 3.3, 7.9 ms | 20, 28, 48 ms |
| 1,400 of 256 KB, while each member saves five images of 25 MB | 6.8, 8.0, 11.6 ms | 41, 50, 53 ms |
| 200 of 256 KB, while a wiped member is sent an image | 7.3, 9.3, 11.5 ms | 39, 46, 48 ms |

The gain of writing an image in steps was not measured by itself.

## The parent

- The member's memory is in a memfd that the child writes with one `pwrite`. A pipe would need the parent to
  read it, and a frozen parent would then stop the member.
- The child is `/proc/self/exe`, so an upgrade of the file cannot pair one release's memory with another's reader.
- Two parents are kept apart by an abstract socket. A lock on a file does not survive a swap of the folder.
- A member that keeps dying does **not** have its disk set aside, as 0.3.0's did. A bug that one entry triggers
  would hit all three. Only a checksum or a comparison sets a disk aside.
- A member that hangs is killed after 3 s. 0.4.0 left it, which stopped the store if a host was also gone. Its main thread counts in the memfd,
  and the parent counts its own turns in which that stood still, so a pause of the whole host kills nobody. A disk that hangs is not covered: a process in such a
  sync cannot be killed, and this one still answers the others' questions.

The owner's name is in the image, under its checksum. A plain `identity` file with one flipped bit would have
read as another cluster's disk, which is never touched, and so would have needed an operator.

## Connections

The member takes another for missing after 300 ms, so closing a connection matters only for making the next. A host that
acknowledges nothing is dropped after 1.5 s, and a frozen process after 3 s, which leaves time for a 5 MB frame on a slow
network. A dial sends a new SYN every 50 ms, since the kernel would wait a second.

## Checks on real processes

Six clients race on one key, through all three members, with compare-and-swap and reads. Each round kills, stops or freezes
all three hosts in turn, and gives one an old or empty disk. Every value is new and names the one before it, so the history has one
possible order, and checking it needs no search.

| Build | Rounds | Result |
|---|---|---|
| As shipped | 210, in three seeds | 123,808 operations and 15,918 commits, linearizable. Three healthy members at most 0.73 s after each round |
| Without asking both others | 30 | Caught: one version had two values |
| Without the floor for votes, or for standing | 30 each | **Not caught.** The most advanced member usually stands first. Only the simulation and the model test these |

Those rounds all had one pattern. Each now draws 4 to 11 faults from 15 kinds: the supervisor's 13, a goodbye, and a disk that forgets after one.

No test here cuts power: a killed process loses no unsynced write. The lab's `power_loss` does.

## A cold start on a disk of few operations

After a power cut, on a disk capped at 22 operations a second, a member took 15.4 s to recover 44 MB of log, against 0.2 s on a quick disk.
We blamed raft-engine's reads of 16 KB and made them 8 MB. It then took 13.4 to 14.9 s, so that was taken back: the kernel splits the reads
into about 330 operations either way. Only reading less would help, and the snapshot is as large as the log. A member that has just started
could answer the others' questions from the end of its log before it has read the rest. [That was done next](store-cold-start.md), and showed this count to be wrong.

## With 5 ms syncs

The target was a median of 11 ms through the node. **It is missed, at 13.3 and 12.7 ms.** Those are two runs on an otherwise idle virtual machine of 8 cores, which held all three hosts and the peers, at 4,000
channels and 400 payments a second. The lab's slow disk added 5 ms to every sync. The same disk with no delay gave 4.9 ms, where real files give 2.4 to 3.3.

A forward waits for one commit, and at this rate one is always under way. So it waits for 1.5 syncs, and the floor is 7.5 ms more than with no delay: 12.4 ms on that disk, and
10 to 11 on real files, which we could not slow by exactly 5 ms. The measured 7.8 and 8.4 ms are within 12% of it.

Several writes in flight were not built. Each disk syncs one group at a time, so they could hide only that last 0.9 ms and part of a round trip. To wait for one sync in place of 1.5, a member would
also have to run syncs side by side, which raft-engine does not.

## Under systemd

The package was installed under systemd 252, running as the first process of its own namespaces. Its units ran one host, beside two plain members. The node took its floating address, a frozen member was replaced,
a killed parent was restarted, a stop said goodbye, and a reinstall and a removal left the data. `LimitRTPRIO` could not be checked, since that machine lets nobody raise the limit. Nor was a migration run under it.
