# A zero-conf channel that closes before it confirms has no name

Rank 3. Fixed before any release.

**Found** by a tester, a model, with LND 0.21.2.

**Showed.** `picket channels --closed` listed four such channels as `0x0x0`, while their forwards carried aliases. One whose funding was double-spent cost
290,002 sat and was not listed at all, so nothing named the peer. By reading, the funds ceiling also left out what such a close still held.

**Cause.** The chain service took a close with no short id for that of a channel that was never used.

**Fix.** A close keeps the alias of a channel that carried an HTLC under it, and such a close is kept even if the funding never came. The books' lines for it
have that alias. The ceiling asks whether the funding is in a block. An unused channel still leaves no trace, since a peer could open those without end.

**Test.** `a_channel_that_is_closed_before_its_funding_confirms_is_claimed_afterwards` and `a_funding_of_ours_that_the_wallet_has_given_up_fails_its_htlcs_and_is_listed_as_closed`,
both seen to fail. `a_closed_channel_counts_among_the_funds_once_the_peers_funding_is_in_a_block` came with the function that it tests.
