# listed 19: a long outage loses HTLCs and penalties

Rank 1. Open for HTLCs. [Towers](../towers.md) make the penalties.

**Found** by a model that read the manual.

**Cause.** Only the active makes claims. An HTLC's claim needs the node's keys and wallet.

**Test.** `an_htlc_is_taken_back_while_every_host_is_off` is expected to fail.
