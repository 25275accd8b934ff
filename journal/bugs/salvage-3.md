# salvage 3: a store's loss was put down to LND

Rank 1. Fixed, and in no release.

**Found** by a tester, a model, in the fix of [mover 4](mover-4.md). All disks lost writes on a moved channel that had been used one way. The halt advised clearing it, did not
come again, and an invoice was paid twice.

**Cause.** Probation lasts for ever on such a channel, and the flag of doubt is also the store's.

**A first fix** gave up only a channel with no payment since its import. A store that had lost all of a channel's payments looked just the same, and halted only once.

**Fix.** A fact of its own says that a channel is as LND left it. The move logs it on seeing a mark that is not final, since no store can have been live before then.
Any doubt ends it, and so does the peer's agreement. Without that fact every proof halts the node, each time. See [mover 4](mover-4.md).

**Test.** `a_store_that_lost_any_of_a_moved_channels_payments_halts_at_every_proof`, the test after it, and the world `Losses` of `moving_model.rs`.

**Cost.** Format level 3.
