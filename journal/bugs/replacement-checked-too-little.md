# `picket members replace` retired a sound host on too little evidence

Rank 2. Fixed.

**Found** by making an operator's likely mistakes on the real programs.

| Showed | Cause | Fix |
|---|---|---|
| A new host's `picket node` never started, so it had no history. A second, running host was then replaced, which left one copy | An instance that did not answer counted as having the history | A running host goes only if both other instances say that they are ready |
| With port 9740 closed, a sound host lost its seat to one that could not vote | The command tried only port 9738, from its own machine | It waits until the newcomer and each member that answers can connect to each other's 9740 |
| Run on the host to be replaced, it panicked | Its settings no longer listed its own machine | Refused |
| `picket store init` on a newcomer said that it founds the store | It did not look at the generation | Refused |

The warning that a zone will hold a majority now also comes before the change.

**Tests.** `each_mistake_and_each_risk_is_refused_before_anything_is_written` and `a_newcomer_founds_no_store_and_gets_no_seat_while_its_port_is_closed`.
Neither passed before the fix.
