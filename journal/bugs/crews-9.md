# crews 9: one flipped bit in one copy of `channels.json` can stop `close-all`, though a sound copy is given too

Rank 3. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed.** Give `picket recover close-all --channels` a sound copy and one with a random bit flipped, in either order. Of 900
flips, 160 ended with "cannot read the channel list", and 740 gave the sound answer. The error names the file, so the operator can
leave it out, but its sound entries go with it.

**Cause.** `merge_own` in `crates/recovery/src/list.rs` parses the whole file as JSON first, and `from_copies` stops at the first
copy that fails. The checksums of a4b138b cover entries, not the file's syntax.

**Fix.** A copy that cannot be read counts as a damaged entry: it is named, the others are used, and the run fails at its end, because that copy may have held a newer
channel. A name that is no file is still refused at once.

**Test.** `a_copy_that_is_no_longer_json_is_named_and_does_not_stop_a_sound_one`, in `crates/recovery`, which was expected to fail before.

**Cost.** None.
