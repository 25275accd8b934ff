# noted-18: `upgrade check` passes a host behind NAT whose `bind` was removed

Rank 2. Open, with no test.

**Found** by a model, in the documents of 0.9.0.

**Showed.** By reading. The host then cannot start.

**Cause.** `crates/node/src/upgrade/mod.rs` tries the address only if the file has `bind`.
