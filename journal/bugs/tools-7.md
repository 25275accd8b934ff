# tools 7: an edit to `[fees]` or `[channels]` is not named until a restart

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** `picket status` said nothing of the edit, though the manual says that it does.

**Cause.** `duties/shared.rs` compares with the configuration that was loaded at the start.

**No fix has been tried.** It could load the file again.
