# salvage 3: a store's loss was put down to LND

Rank 1. Fixed but for the case below, and in no release.

**Found** by a tester, a model, in the fix of [mover 4](mover-4.md). All disks lost writes on a moved channel that had been used one way. The halt advised clearing it, did not
come again, and an invoice was paid twice.

**Cause.** Probation lasts for ever on such a channel, and the flag of doubt is also the store's.

**Fix.** Only a channel with no payment since its import is given up. The halt says that LND is to blame only if that peer has been away since the move.

**Left.** If the lost writes hold all of a channel's payments, and the operator clears the halt against that advice, that channel does not halt the node again.

**Test.** `a_loss_on_a_channel_that_was_used_since_the_move_is_not_put_down_to_lnd`.
