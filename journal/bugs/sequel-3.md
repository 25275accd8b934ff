# With a source away, a zero-conf channel forwarded after a double spend

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** The rival of its funding had 10 confirmations at the one bitcoind that ran, and the node paid a forward of 4,000,000 sat. So it did with a funding that was 100 blocks late.

**Cause.** Fundings were judged by the agreed state and height, and forwards by the lead's.

**Fix.** A funding that is missing or spent on [the outlook](../defence-on-the-outlook.md) stops its channel. Only agreed blocks close or book anything.

**Test.** `with_a_source_away_a_funding_that_is_late_stops_its_channel` and the next, in `crates/chain/tests/chain/outages.rs`.

**Cost.** Lateness counts from the agreed tip. Once a source has been away for 72 blocks, a new zero-conf channel carries nothing until its funding is mined.
