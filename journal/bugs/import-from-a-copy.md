# An import could mark a copy, and forgot a refutation

Rank 1. Fixed, and in no release.

**Found** by an independent tester, a model, from reading. With a real LND, `prove` then took a copy that was made after the stamp.

**Showed.**

1. Such a copy passed every step, and the peers agreed with it. The real database stayed unmarked, so both programs could act.
2. `undo` warned against starting LND only if it saw the phase `refuted`. Run again, it said to start LND on the same database.
3. After that undo the same copy could be proved again, and committed while the refuting peer was away.
4. `undo` on an unmarked copy said to start LND, while the real one was still marked.

The model then showed a fifth: `commit` on a copy of the *marked* database went live while the real one's mark could still be removed.

**Cause.** A database was known only by its contents, which a copy shares. A refutation was only a phase, which the undo ends. The model had one database and no peer.

**Fix.** The stamp names the database that the running LND has open, and the exporter refuses any other in every verb but `keys` and `history`. The log keeps each refuted commitment.
[The design](../moving-in.md#which-database-is-lnds) has the options, and what is left.

**Test.** The world `Copies` in `lab/sim/tests/moving_model.rs`, where each of the five is a flaw that breaks a property. `tools/lnd-export/stamp_test.go` on bbolt, SQLite and etcd, the router's test of a refuted move,
and the trial `moving` of `lab/interop`. Each was seen to fail.

**A replica that keeps up** still passed in 0.7.0, since the invoice that LND added showed there too. The stamp now deletes that invoice in the database that it was given,
and has LND add it again, which LND refuses unless it saw the deletion. `TestAReplicaThatKeepsUpIsNotStamped` covers it. A refused replica is left without that invoice.
Replication in both directions would still pass, and would then carry the mark too.
