# History outside etcd

## The problem

Two things grow with every payment: the ledger, and the script data of each HTLC that a revoked
commitment could hold. At 400 payments a second even 75 bytes each is 2.6 GB a day, and etcd's quota
is 2 GB. Losing the second kind makes old cheats partly unpunishable.

## What to keep

LDK keeps the HTLC list of every revoked commitment, so an HTLC that is held through 100 commitments
is stored 100 times. We keep one entry for each HTLC, with the range of commitments that held it. The
script needs only the 20-byte hash, the expiry and the direction; the amount is in the cheater's
transaction. Dust needs nothing.

## Options

| Question | Options | Choice |
|---|---|---|
| How entries reach standbys | Derive them from channel events, at no cost in the log; or log them | Logged. A cold start skips a channel's events before its image, so it cannot derive them, and would seal different segments. |
| What the store keeps | A hash for each segment; or one hash, with each segment naming the one before | One hash. A list grows by 60 MB a year at peak rate, and is rewritten by every checkpoint. |
| While a host is down | Stop trimming the log; or carry unsaved segments in each checkpoint | Carry them. The log grows about 40 times faster than history does. |
| Finding a channel's entries | An embedded B-tree by channel; or read everything | Read everything. |

These were settled by arithmetic, not by building both. The last is the one to revisit. A sealed
megabyte touches nearly every active channel, so an index by channel would rewrite some 4,000 pages
(16 MB) for each, and keep the entries twice. A penalty is rare and has 144 blocks, one pass serves
every cheat of a block, and the main output is claimed without it. The pass is linear in history,
so after years at peak rate (1 TB a year) it takes tens of minutes a year of history. Skipping the
segments sealed before the channel opened, or pruning closed channels, would be the next step.

## A trap avoided

A cold start replays from a trimmed log, which begins some records before the history's image. If
those records were applied to an empty history, it could seal a "segment 1" of its own and overwrite
the real one on disk. So the history is `None` until an image arrives, and ignores changes until then.

## End to end

`lab/runner/tests/full_size/history.rs` forwards until a segment is on all three disks and the log is
trimmed past it, which takes about 15,000 payments. It then wipes one standby, flips a bit on the
other, and has the wiped host punish the first HTLC's commitment. It passed as first written and found
no fault: 33 s on a loaded machine, and 67 s on two of its cores.

## Ten million attempts

At `e55c82a`, the rate and the CPU an attempt were flat over 40 minutes. The node's and etcd's peaks rose once, by
31 and 91 MB, between 2.1 and 3.1 million. We did not trace that step.
The machine had other work then.
