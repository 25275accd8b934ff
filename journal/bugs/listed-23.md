# listed 23: a payee listed a forward as unsettled

Not reproduced. The record is gone, and the note has no more than that.

**Tried.** The trials of takeovers ask each real payer and payee about each payment, and now also compare the node's forwards with each channel's balances. They agreed on 461 payments of LND,
Core Lightning and ldk-node, across 12 takeovers. Four runs of the check found every settled forward on both channels' wires and in the ledger.

**A guess.** [Another tester](leads.md) saw LDK omit six received payments after it had been killed.
