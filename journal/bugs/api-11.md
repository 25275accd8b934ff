# api 11: at the floating address, streams never end after a crash

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** After `SIGKILL` or `SIGSTOP` of the active, a stream was still open and silent 20 s after the takeover.

**Cause.** The address goes before the sockets, so that peers get no reset. The API's callers got none either.

**Fix.** The listeners at the floating address are transparent (`IP_TRANSPARENT`), so the end of their connections leaves the
host even without the address. A reset from the parent was not tried: it would delay the removal of the address, and miss an
instance that had parked and so had none.

**What stays.** A host that loses power ends nothing, at either address.

**Test.** `a_caller_at_the_floating_address_learns_of_a_crash_or_a_freeze`, which failed without the fix.

**Cost.** A superseded host can send the rest of an answer from the floating address, as it can from its own.
