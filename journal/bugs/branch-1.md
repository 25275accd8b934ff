# branch 1: our zero-conf channel stays in use after its funding is dead

Rank 1. Fixed.

**Found** by a tester, a model, on the real programs. A reorganisation replaced the deposit that the funding spent. The node logged that, and went on forwarding from the channel.

**Cause.** That only started the wait of 2,016 blocks.

**Fix.** Our own funding is [missing](listed-11.md) as soon as a coin of it has left the chain, or a rival has confirmed.

**Test.** `our_own_funding_is_missing_as_soon_as_it_has_lost_its_coin`.

**Cost.** None.
