# Core Lightning that restarts in a splice may never finish it

Faults of Core Lightning 26.12.1. No money was lost, but one channel was closed by force.

**Found** by a tester, which was a model. Four of its nodes spliced with Picket in both roles, and were killed 0.1 to 0.6 s after the order.

| It was killed | Afterwards | `picket channels --splices` shows, for good |
|---|---|---|
| In its own `splicein`, after our `tx_signatures` and before its wallet had signed. Four times | It logs "Unable to resume splice as user sig(s) are missing", keeps the candidate, and never signs. A payment over the channel passed | `awaiting-peer` |
| In our splice, after sending its `tx_signatures` and before storing ours. Once | It asks for ours at each connection. By its source, `resume_splice_negotiation` tells `lightningd` of the transaction only when it has itself just signed, so the funding is never watched or locked | `confirming` |

**A lost connection can close the channel.** On `2df84fc2`, all our hosts lost power during its `splicein`, after it had exchanged `commitment_signed` and before it had our
`tx_signatures`. On the new connection it logged the same line and sent `tx_abort`, so we forgot the transaction, as BOLT 2 asks. It kept its own record of it, and closed by force at our next
signature: "Must send a commitment batch (ie. start_batch) when I have pending splices inflight". That was one of ten rounds. Any end of the connection in that moment should do the same, but a takeover ends none.

Once its plugin `spenderp` crashed, and ended `lightningd`, when all our hosts lost power during its `spliceout`.

While a splice is pending, [the channel's HTLCs are bounded](pinned-splice.md). A forced close ends either state.

**Test.** None: nothing of ours is wrong.
