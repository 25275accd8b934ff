# herald-9: `picket fund` refuses the PSBTs of Bitcoin Core 32

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** A PSBT of version 2 gets "that is not a PSBT of version 0". That Core 32 makes those by default was only read in its release notes. `psbt_version=0`, or the raw transaction, gets round it.

**Cause.** `crates/api/src/funding.rs` reads only version 0.

**Suggested,** and not tried. Convert version 2.
