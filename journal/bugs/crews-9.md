# crews 9: one flipped bit in one copy of `channels.json` can stop `close-all`, though a sound copy is given too

Rank 3. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed.** Give `picket recover close-all --channels` a sound copy and one with a random bit flipped, in either order. Of 900
flips, 160 ended with "cannot read the channel list", and 740 gave the sound answer. The error names the file, so the operator can
leave it out, but its sound entries go with it.

**Cause.** `merge_own` in `crates/recovery/src/list.rs` parses the whole file as JSON first, and `from_copies` stops at the first
copy that fails. The checksums of a4b138b cover entries, not the file's syntax.

**Fix.** The tester suggested none. Warning of an unreadable copy and going on would cure the stop, if the run then does not claim
to be whole.

**Test.** `a_sound_copy_makes_up_for_one_that_is_no_longer_json`, in `crates/recovery`, is expected to fail.
