# A limit undoes an interceptor's settlement

Rank 1 for a tool that pays out on the question, as a swap service does. Fixed.

**Found** by an independent tester, a model, with LND at both ends and a Python client of `HtlcInterceptor`.

**Showed.** At two forwards a minute, the tool was asked about six and settled all, and four were failed back. A stop of the peer did the same.
With at most two pending, six were held and paid. In the router, ten of 25 settlements of dust were failed for want of room. So was one whose payer
closed the channel first, and one that met a stale chain for 90 s. Two kinds of the tool's failure were listed as `downstream` and `bad-onion`.

**Cause.** The tool was asked before the forward was admitted, and the limits were checked again at every try.

**Fix.** A forward is admitted once, and then the tool is asked. Only the expiry ends a settlement.

**Tests.** The last six in the router's `interceptor.rs`, each seen to fail.

**Cost.** Forwards that wait for a slow or absent tool hold their incoming room, so those behind them can fail for want of it.

## After a takeover

**Showed** on 0.7.0. The payer's close confirmed, the active crashed, and the successor failed the forward that the tool then settled.

**Cause.** Questions are not logged. A successor admitted afresh, and failed what came over a closed channel or found no room.

**Fix.** Where a tool is required, an inherited forward counts as one that may have been asked about.

- After a close it is kept, and the question is repeated once the confirmed close has its output. Asking sooner could have the tool pay for nothing.
- With less room it waits 90 s, and not 10, and is asked about as others are settled.
- A settlement that the tool repeats unasked is taken, room or no room. Only a question can have named the HTLC to it.

**Tests.** `a_close_and_a_takeover_together_spare_what_the_tool_was_asked_about` was expected to fail, and now passes. Those on a successor in
the router's `settlements.rs` failed without the fix.

**Cost.** A forward on a closed channel counts as pending until 40 blocks before its expiry.

## With no room

A successor that had no room for the HTLC for a whole 90 s, as after a limit was lowered or fees leapt, did not repeat the question. Asking regardless would let a peer
that keeps its line full pass the limits at every takeover.

**Fix.** From format level 3, a question is logged where a tool is required, and the HTLC keeps its room through takeovers.

**Tests.** `a_successor_with_no_room_repeats_an_earlier_question` was expected to fail, and now passes. The test after it guards the limits.

**Cost.** About 12 bytes of log for each question, which already waited for a commit.
