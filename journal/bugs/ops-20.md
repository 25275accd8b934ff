# ops 20: a leftover mark keeps a current store offline, and no host is named

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as "the store is behind or forked" on a current store, for which the runbook had only "total loss".

**Cause.** A host that had run on the old data kept its mark from that run. Nothing said whose mark it was.

**Fix.** `picket status` names the host. The runbook has a mark moved away only on a host that ran on the old data. No command
overrules a mark: it may be the only evidence against an old store.

**Test.** `every_host_names_the_one_whose_mark_the_store_lacks`, which calls the new code. The script is right.

**Cost.** None. The operator still has to move that mark.

**Open.** In one of two runs of the script on 0.7.0, on a machine with ten times as much work as cores, the halt stood again 15 s after `clear-halt`, with its old reason.
The cause was not traced, and clearing it again was not tried. A holder that hears of an uncleared halt records one of its own, which may have raced with the command.
