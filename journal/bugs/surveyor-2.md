# surveyor-2: a folder in place of a whole volume is awaited

Rank 3. It is the price of the fix of [assayer 2](assayer-2.md). Only the advice is fixed.

**Found** by an independent tester, a model.

**Showed.** A lost volume was replaced by a bind of an empty folder. The service waited, and said that the volume was not mounted.

**Cause.** A whole volume's path within its file system is `/`, and every other path is that with more in front.

**Why it stays.** A bind of the folder beneath a late volume looks the same, whether empty or old. To start on it could lose a write, and to wait costs one step.

**Fix.** The log, both commands and the runbook now say to delete the note after such a replacement.

**Test.** None for the wording. The tester's script shows the wait.
