# steward 2: a late mark fenced a running LND

Rank 2. Fixed.

**Found** by a tester, a model, on 0.7.0. A slow `try` was cut off, and its exporter went on. `undo` saw no mark and said to start LND, whose channels were then fenced.

**Cause.** A receipt spoke only of what had been written so far.

**Fix.** Each verb that reads or changes the mark locks LND's folder, so `undo` is refused while an earlier exporter runs. One that starts later finds [LND running](mover-3.md).

**Test.** `TestNoReceiptIsGivenBesideAnExporterThatMayYetMark`.

**Left.** Exporters on different machines do not see each other. The guide asks for one machine.
