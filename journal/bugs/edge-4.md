# edge 4: doubt holds back broadcasts, but not forwards

Rank 1. Fixed, as far as a node with only old disks can be.

**Found** by reading, by a model. An earlier decision had left it, because waiting holds payments for absent peers.

**Showed.** No run had shown it before the tests below. With all disks old, an HTLC that the disks show as accepted and
not yet offered was forwarded, or failed, as soon as one of its two peers agreed.

**Cause.** Routing never looked at doubt.

**Fix.** `is_held_by_doubt`. An HTLC waits while its own channel is in doubt. One that is [older than the doubt](surge-2.md) also
waits while its outgoing channel is, because a later state of that channel may have offered it. That wait ends three
blocks before the HTLC expires: after that it could not be collected, and would cost the incoming channel too.

**What stays.** If the outgoing peer never returns and claims on chain an HTLC that no disk knows, the amount is lost.
The node has no record by which to recognise that output. The node's own payments do not wait in this way.

**Test.** The first four tests of `crates/router/tests/forwarding/doubt.rs`. The first two failed without the fix.

**Cost.** After all three instances were down, an accepted payment that was not yet offered waits for both peers, for
up to its expiry, where it used to fail after 90 s.
