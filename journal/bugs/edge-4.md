# edge 4: doubt holds back broadcasts, but not forwards

Rank 1. Fixed, as far as a node with only old disks can be.

**Found** by reading, by a model. An earlier decision had left it, because waiting holds payments for absent peers.

**Showed.** No run had shown it before the tests below. With all disks old, an HTLC that the disks show as accepted and
not yet offered was forwarded, or failed, as soon as one of its two peers agreed.

**Cause.** Routing never looked at doubt.

**Fix.** `is_held_by_doubt`. An HTLC waits while its own channel is in doubt. One that is [older than the doubt](surge-2.md) also
waits while its outgoing channel is, because a later state of that channel may have offered it. That wait ends three
blocks before the HTLC expires: after that it could not be collected, and would cost the incoming channel too.

**The first fix was not enough.** The wait ended when the outgoing channel closed. So an honest peer that went on chain with such an HTLC had the
forward failed back just as it claimed it. The first entry also said that nothing could recognise that output, which was wrong: the claim shows the
preimage, and the incoming HTLC has its hash. Now the wait outlasts a close, each preimage on an unknown commitment is reported, and it collects the
forward. An own attempt that a successor finds not yet offered, and used to fail after 90 s, stays in flight and ends in the same way.

**What stays.** A peer can claim after the incoming HTLC has expired, since we never time out an HTLC that we do not know. No wait helps then, and only
a broadcast from a state that may be revoked would force it sooner: see [edge 3](edge-3.md). Dust shows no preimage. A close is watched only for 289
blocks after its last spend. No fix is left to try: [reign 3](reign-3.md) weighs keeping the incoming HTLC for longer. The test that says `known bug edge 4` is expected to fail.

**Test.** The first four tests of `crates/router/tests/forwarding/doubt.rs`. The first two failed without the fix. So did
`such_a_forward_is_not_failed_when_the_next_peer_closes` and `an_own_payment_that_a_channel_in_doubt_may_have_offered_stays_in_flight`. The two tests of
the preimage, there and in `crates/chain`, were written with the fix.

**Cost.** After all three instances were down, an accepted payment that was not yet offered waits for both peers, for
up to its expiry, where it used to fail after 90 s. An own payment stays in flight until its peer agrees, the operator vouches or the close is settled.
