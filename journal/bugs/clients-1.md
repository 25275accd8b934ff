# clients 1: `pay` gives up when an invoice's hinted hop has changed its fee

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** The hop raised its base fee by 1 sat, and `pay` found no route. A fresh invoice was then refused too. LND paid a twin of the first.

**Cause.** `learn_update` drops an update for a channel that is not in the graph, hints are never amended, and the pair is then shunned for any amount.

**No fix has been tried.** The update could be verified against the hint's node, and amend that hint.

**Test.** The one that says `known bug clients 1` is expected to fail.
