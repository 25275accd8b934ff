# edge 30: answers that are incomplete or placeholders

Fixed where an answer read as a fact. Two gaps stay, and the manual or this file states them.

**Found** by a model that read the manual and the journal.

**Showed.** `export --summary` gave each kind a running total, which the node never owned and which could be negative. The other
gaps are below.

**Cause.** The summary added up the kinds in the order of their names.

**Fix.** Only its last line has a balance, that at the period's end. The lost failed forwards are books 15.

**Test.** The test of the export in `crates/api/tests/api/books.rs` failed before.

**Cost.** A script that reads `balance_msat` on an earlier line of the summary finds it empty.

## Placeholders in LND's calls

**Cause.** A field that the node had no value for was left out of the proto file, and a client cannot tell that from zero or from an empty list.

| Read as | Now | Why it had stayed |
|---|---|---|
| Every peer has an `uptime` of 0 | Counted in memory from the takeover or the channel's opening | Short counts were thought to mislead. But `lifetime` says how short they are, LND's start again too, and 0 misled more |
| A confirmed close by agreement was forced | It is in `waiting_close_channels`, with its transaction, its height and the confirmations to go | It was thought that no list fitted. LND 0.21 keeps such a close there too, until it is deep enough |
| A closing channel has no HTLCs | Each is listed with its output, stage and maturity | It was thought to need a new record. The channel and its trail already say it all, so `PendingHtlc::list` works it out for each call |

**Test.** `uptime_leaves_out_absences_and_counts_from_the_opening_or_the_takeover` in `crates/router`, and `an_htlc_is_listed_through_its_stages_until_it_is_swept` in
`crates/chain`. In `crates/api`, `a_channels_parts_add_up_as_in_lnd`, `a_closing_channel_is_in_exactly_one_list` and `a_confirmed_close_by_agreement_is_not_listed_as_forced`
were seen to fail without the fix.

**Cost.** `PendingChannels` builds the commitment of each closed channel that has HTLCs. As in LND, a revoked commitment's outputs are not listed as HTLCs.

## Left

The events that `SubscribeHtlcEvents` missed at a takeover [are now carried over](../events-over-a-takeover.md).

| What | Why it stays |
|---|---|
| Fees of sweeps from before the books began are missing | A fee needs the values of the outputs that were spent, and the node had forgotten those channels. The opening balance is net of these fees, so the books still add up |
| The books' check covers only the sweeps of a revoked or unknown commitment | The node does not have that commitment's contents, so there is no second figure to compare its outputs with |
