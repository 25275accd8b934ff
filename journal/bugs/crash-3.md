# crash 3: a validly signed taproot PSBT crashes the active

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** `picket fund` with `pkh()` in a taproot script crashed the active, and advised a repeat, which crashed the next.

**Cause.** The library's finalizer panics on it, and any panic ends the instance.

**Fix.** A PSBT with an input that is not final is finalized by a child process, which gets 4 s. If that panics or runs out of time, the call is
refused with the advice to have the wallet finalize it.

**Test.** `a_psbt_on_which_the_finalizer_panics_or_never_ends_is_only_refused`.

**Cost.** One short process for each such call.
