# watchman-2: after a doubt, nothing takes up a payment's search

Rank 3. Open.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** All hosts lost power while `picket rebalance` had two parts in flight. The doubt ended with 50 s to spare, and the peer failed one part. No attempt followed. The other part, of 2,000,000 sat, stayed locked, and after 129 s the payment failed. No money is lost.

**Cause.** Until the doubt ends, `begin_payment` in `crates/router/src/shard/paying.rs` refuses the repeat as "payment is in transition". The command takes that for another caller's search, and only waits. `pay`, and a tool that repeats `SendPaymentV2`, meet the same.

**Suggested,** and not tried. Let the repeat take the payment up and wait, or answer `UNAVAILABLE`.

**Test.** `a_payment_that_a_doubt_holds_is_taken_up_by_its_repeat` is expected to fail.
