# edge 30: answers that are incomplete or placeholders

Partly fixed.

**Found** by a model that read the manual and the journal.

**Showed.** `export --summary` gave each kind a running total, which the node never owned and which could be negative. The entry
lists other gaps too.

**Cause.** The summary added up the kinds in the order of their names.

**Fix.** Only its last line has a balance, that at the period's end. The lost failed forwards are books 15.

**Test.** The test of the export in `crates/api/tests/api/books.rs` failed before.

**Cost.** A script that reads `balance_msat` on an earlier line of the summary finds it empty.

**Left.** Not attempted: `uptime` and `lifetime` are 0, a confirmed close by agreement is listed among the forced ones, a closing
channel's HTLCs are not listed, and `SubscribeHtlcEvents` does not repeat the events of a takeover. The API's reference states these.
Fees of sweeps from before the books began are missing, and the books' check proves nothing for a revoked or unknown commitment.
`a_confirmed_close_by_agreement_is_not_listed_as_forced` is expected to fail.
