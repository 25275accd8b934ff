# The node's own renewal of a connection ruined a splice on another channel

Rank 2. Fixed after 0.9.0, for a splice that is signed within a minute.

**Found** by a tester, a model.

**Showed.** We hung up on Core Lightning after one splice, while its operator signed another by hand. That one stayed `awaiting-peer`.

**Cause.** The renewal did not look at the peer's other channels.

**Fix.** It waits while another of them is being negotiated, for a minute at most, so that a peer cannot prolong it.

**Left.** An operator who takes longer to sign still meets it, and the node's other reasons to hang up do not wait.

**Test.** `a_renewal_waits_for_a_splice_of_another_channel_with_the_peer_but_not_for_good`.

**Cost.** The first channel carries nothing meanwhile.
