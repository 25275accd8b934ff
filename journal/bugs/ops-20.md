# ops 20: a leftover mark keeps a current store offline, and no host is named

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as "the store is behind or forked" on a current store, for which the runbook had only "total loss".

**Cause.** A host that had run on the old data kept its mark from that run. Nothing said whose mark it was.

**Fix.** `picket status` names the host. The runbook has a mark moved away only on a host that ran on the old data. No command
overrules a mark: it may be the only evidence against an old store.

**Test.** `every_host_names_the_one_whose_mark_the_store_lacks`, which calls the new code. The script is right.

**Cost.** None. The operator still has to move that mark.

## The halt that came back

**Showed** in one of two runs of the script on 0.7.0, on a busy machine: the halt stood again after `clear-halt`, with its old reason.

**Cause.** Two were found by reading. That run was not reproduced, so neither is proved to be its cause.

- A holder that hears of a halt records one of its own, with the same reason. A standby's probe recorded only the first halt that it knew. So the command could clear the copy, and the original was recorded next.
- A probe that recorded a halt could commit after the clearing, and write over it.

**Fix.** A probe records every halt that its standby knows, and only where the store has no record of it.

**Test.** `a_probe_records_every_halt_that_is_known_and_undoes_no_clearing`.

**Cost.** None. A halt that only an absent host knows still stands once that host returns, since no operator has seen it.
