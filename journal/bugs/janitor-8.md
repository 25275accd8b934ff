# janitor-8: 0.8.0's own default in `picket.toml` becomes a standing fault

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** With `max_undefended_sat = 1_000_000` in the file, every host says that it "is ignored", on regtest, where that value is in force. `picket settings` shows `null` for the key.

**Cause.** The key became an `Option`, and `crates/api/src/shared.rs` compares it with none.

**Suggested,** and not tried. Compare and list the value in force.
