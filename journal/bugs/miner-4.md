# With a source away, a zero-conf channel was never closed

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** Its funding confirmed while one of two bitcoinds was stopped. Our commitment was never sent, and the payee took 1,000,000 sat after the payer was refunded.

**Cause.** Closes went by the agreed state, in which there was no funding to spend.

**Fix.** Closes are sent and raised on [the outlook](../defence-on-the-outlook.md).

**Test.** `a_channel_whose_funding_confirmed_with_a_source_away_is_closed_in_time` in `crates/chain/tests/chain/outages.rs`.

**Cost.** A close by agreement gets its child early if the agreed tip is over 12 blocks old.
