# edge 30: answers that are incomplete or placeholders

Partly fixed.

**Found** by a model that read the manual and the journal.

**Showed.** `export --summary` gave each kind a running total, which the node never owned and which could be negative. The other
gaps are below.

**Cause.** The summary added up the kinds in the order of their names.

**Fix.** Only its last line has a balance, that at the period's end. The lost failed forwards are books 15.

**Test.** The test of the export in `crates/api/tests/api/books.rs` failed before.

**Cost.** A script that reads `balance_msat` on an earlier line of the summary finds it empty.

**Left.** These were judged by reading, and none was attempted. The API's reference states the first four, and the page on the books the fifth.

| What | Why it stays |
|---|---|
| `uptime` and `lifetime` are 0 | The node does not measure them. Counted in memory, as LND does, they would start again at each takeover, and a tool that closes channels by uptime would judge by minutes. Lasting counts need a new stored record |
| A confirmed close by agreement is listed among the forced ones | The answer has no other list for a confirmed close that is not final: LND has deprecated `pending_closing_channels`. Left out, it would be in no list until it is final. `ClosedChannels` would show a close that a reorganisation can still undo. `waiting_close_channels` is what `picket channels --pending` shows as unconfirmed |
| A closing channel's HTLCs are not listed | LND lists each with its output, stage and maturity. The logged record of a close has only totals, so that needs a new stored format, or a new query of the chain service. It could be built, as a feature |
| `SubscribeHtlcEvents` does not repeat the events of a takeover | The call has no cursor, so the node cannot tell what a reader has missed, and a repeat would be counted twice. Events are not logged, since anybody can cause failures for free. The stream ends with an error, and `ForwardingHistory` has every settled forward |
| Fees of sweeps from before the books began are missing | A fee needs the values of the outputs that were spent, and the node had forgotten those channels. The opening balance is net of these fees, so the books still add up |
| The books' check covers only the sweeps of a revoked or unknown commitment | The node does not have that commitment's contents, so there is no second figure to compare its outputs with |

`a_confirmed_close_by_agreement_is_not_listed_as_forced` is expected to fail.
