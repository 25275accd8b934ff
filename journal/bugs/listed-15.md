# listed-15: LND's blinded payments fail beside an inbound discount

Rank 3. Open, and LND's own.

**Found** by a model that read the manual and the journal.

**Cause.** LND takes the first hop's discount off a fee that the path fixes. [Adding it back](../blinded-paths.md) would give every other payer's fee to the payee.

**Test.** None, since CI has no LND.
