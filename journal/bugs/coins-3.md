# coins 3: one HTLC that the cover cannot take delays every payment that fits

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as 9 to 11 s for each payment that fitted, also after the misfit had failed. The fix of [record 10](record-10.md)
caused it; 0.5.0 does not have it.

**Cause.** An HTLC that fitted yielded to the oldest that waited, although held HTLCs had the cover and the wait gained nothing. A
channel whose forwards failed elsewhere also stayed in the line.

**Fix.** Yielding is gone: what fits goes at once. Waking passes over those that do not fit, only the admission of one that was
woken counts as the line moving, and a channel with no forward left leaves the line.

**Test.** `a_forward_that_fits_does_not_wait_behind_one_that_does_not`, seen to fail without the fix. The script is right in both
forms: 0.1 to 0.2 s.

**Cost.** A newcomer can take free cover before an older forward that needs more of it.
