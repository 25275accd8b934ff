# ports 4: once an LND peer turns aliases on, invoices hint an id that it refuses

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** After LND restarted with `protocol.option-scid-alias`, every payer of a `--private` invoice got `unknown_next_peer`.

**Cause.** The node ignored every `channel_ready` but the first, and LND brings its alias in a later one.

**Fix.** A later one replaces the alias and nothing else. It is logged as the first is, with the point that the channel already has, so 0.5.0 reads it.

**Test.** `an_alias_that_comes_with_a_later_channel_ready_is_kept`, in `crates/router`, which failed without the fix.

**Cost.** None. An alias that an earlier release ignored is lost unless the peer sends it again.
