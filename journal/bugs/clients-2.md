# clients 2: a channel that LND has force-closed swallows payments until the close confirms

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** LND sends no `error`. The channel stayed `active`, a forward was held 91 s and listed as `overload`, and `pay` timed out beside a sound channel.

**Cause.** A channel whose signature is unanswered counts as usable in `check_usable`, in its stage and in the search.

**No fix has been tried.** After some seconds with no answer and no backlog, it could count as inactive.

**Test.** The one that says `known bug clients 2` is expected to fail.
