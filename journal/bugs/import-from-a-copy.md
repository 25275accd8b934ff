# An import can mark a copy, and forgets a refutation

Rank 1. Open, and in no release.

**Found** by an independent tester, a model, from reading. None was reproduced, and no test shows them.

1. A copy of LND's database that is made after the stamp passes every step, and the peers agree with it. The real one stays unmarked, so both programs can act.
2. `undo` warns against starting LND only if it sees the phase `refuted`. Run again, it says to start LND on the same database.
3. After that undo the same copy can be proved again, and committed while the refuting peer is away. Only doubt then guards its channels.
4. `undo` on an unmarked copy says to start LND, while the real one is still marked.

**Ideas.** Bind the mark to the database that the running LND used when it was stamped. Keep refuted digests in the log. Both need the model first.
