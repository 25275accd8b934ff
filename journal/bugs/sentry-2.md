# A tower gave half a penalty to miners while its bitcoind caught up

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** After 160 blocks off, the penalty paid 1,394,527 of 2,789,054 sat, against 123.

**Cause.** As in [sentry-1](sentry-1.md).

**Fix.** The tower keeps a bid only once a source has heard it, dated by that source's best header.

**Test.** `a_penalty_does_not_rise_while_bitcoind_catches_up_or_refuses_it` in `crates/chain/tests/chain/towers.rs`.

**Cost.** One more call in each round that has a penalty.
