# Checking the promises from outside

## The problem

The lab's judge shares code and assumptions with the node: it decodes the node's log with the node's
own types. A mistake in both would pass. The check had to reach its verdicts another way.

## Options

| Option | For | Against |
|---|---|---|
| Judge the lab's payment events again | Little code, a small record | The lab has already decided what a message meant |
| Follow BOLT 2 from the messages themselves (chosen) | Needs only the BOLTs; numbers, balances and the ledger are derived afresh | 70 MB of record a minute |
| Write peers of its own | Shares nothing | Stock LDK is a better witness than a new implementation |

Only the second was built. It is in Python, so it cannot borrow a type from the node by accident. It
reads the wire while the lab writes it: the verdict on 620 s came 13 s after the run's end.

## What went wrong

- **A false alarm.** The first run reported a superseded host that spoke for 6 s. The peer was a slow
  reader, the times came on its exact 50 ms beat, and the lab's packet capture had seen nothing. So
  these were times of reading, not of arrival. The likely cause is that the kernel drops its stamps
  when it compacts a full receive buffer; that was not confirmed. The check now leaves slow readers
  out, and a run fails on the capture's count too.
- **A run that proved nothing about time.** Seed 8101 first took 13.6 s and 11.4 s for 99% of
  payments, at a load average near 100. Both delays began before their faults, and the lab itself
  started 9.7% of payments late. The same seed, with the lab on time, took at worst 6.4 s.
- **The lab's verdict is no use in these runs.** Its ledger assumes one fee for all channels and no
  operator's closes, so the clients' work shows as mismatches, closes and failures. Only its two
  audits are kept.

## What it found

Seed 8103 cut what the active instance sent, to peers and to the other hosts, for 21 s. Its own store
member stayed connected, so it kept renewing, and nothing settled until the cut healed.
With the fix, the same fault cost 4.4 s.

On separate machines, 99% of new payments twice took almost 11 s after a long loss of quorum, behind
the backlog. That is not fixed, and the check was left as it is.
