# route 6: two in five of Core Lightning's keysends were refused

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** 12 of 30 calls of `xkeysend` failed.

**Cause.** The node asked for 24 blocks. `xkeysend` gives 22, and only sometimes more.

**Fix.** A keysend needs 20.

**Test.** Those of `crates/router/tests/forwarding/keysend.rs` now pay with 20 blocks, and are refused with 19.

**Cost.** With so few, the peer has four blocks to answer the preimage before its channel is closed, and not eight.
