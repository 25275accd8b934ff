# tier 3: `upgrade finish` succeeded under an active of 0.7.0

Rank 3. Fixed, and in no release.

**Found** by an independent tester, a model. The command exited with 0, and raised nothing.

**Cause.** An active answers with the newest level of its own release.

**Fix.** The command fails if that is below its own.

**Test.** The roll from 0.7.0 in `stored_formats/rolling.rs` first asks for the refusal.
