# listed 20: a funding that moves by one block closes its channel

Rank 2. Fixed, but a public channel is no longer announced.

**Found** by a model, in the journal. A tester, a model, showed it with LND and a reorganisation of three blocks.

**Cause.** A funding that had moved was reported like one that is gone.

**Fix.** The channel takes no HTLC while its funding is out of the chain or not deep enough, and then goes on under its old short id. It is closed only if
another of our channels has taken that place, or after 2,016 blocks without a funding.

A new short id was rejected. Pending forwards and payments name the old one, and a doubt holds them by it. A peer that keeps the old one would also go on
putting it into its invoices.

**Test.** `a_reorganisation_that_moves_a_confirmed_funding_stops_its_channel_until_it_is_deep_again`.

**Cost.** The network would not believe the old id, so the channel is withdrawn from gossip, and an alert advises a close by agreement.

**Why it is not announced again.** That needs a second id in the channel's stored state, the peer's signatures for it, and updates under both while old forwards are
pending. It was not built. `known_bug_a_channel_whose_funding_has_moved_is_not_announced_again` is expected to fail.
