# load 1: an outage of 4 s fails accepted dust payments

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** A payer sent 500 sat eight times a second. After a takeover or a store stall of 4 s, 7 to 11 of 80 were locked in and failed at once.
With 600 sat, which is not dust, none was.

**Cause.** `admit` in `crates/channel/src/channel/receive.rs` rejects incoming dust over the bound for good, and an outage delivers a whole
backlog under one signature.

**No fix has been tried.** Such an HTLC could keep its route, and wait among the unrouted until earlier dust has ended.

**Test.** The one that says `known bug load 1` is expected to fail.
