# miner 1: post-dated simple closes stole a forward

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** As [sequel-1](sequel-1.md), with a dearer close at each block that was dated two blocks ahead. The node signed 77, and none could confirm.

**Cause.** That of sequel-1. Besides, a version that was not yet final replaced the only one on record.

**Fix.** The same. A version is kept only once its lock time has come.

**Tests.** Those of sequel-1, and `a_version_that_cannot_confirm_or_adds_little_is_signed_and_not_kept`, which now dates its offer one block ahead and not three.

**Cost.** If a peer's tip is ahead of ours, it is left to that peer to broadcast its own version.
