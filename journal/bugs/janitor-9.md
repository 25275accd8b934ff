# janitor-9: a workstation with only the admin token cannot read

Rank 3. Fixed in the manual.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** `picket status` and `picket spending` failed for lack of `readonly.token`. The manual asked only for "a token".

**Cause.** `crates/api/src/cli/session.rs` reads with that token alone.

**Fix.** The manual names both tokens again. The command is unchanged.
