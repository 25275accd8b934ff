# A store from the middle of a splice forwarded over a funding that it had seen spent

Rank 1. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** The disks went back to a splice that was built and not signed. The chain had it, and the peer named it as locked. The node dropped it, kept the channel active, and paid 8,100,000 sat on.

**Cause.** The scan and `channel_reestablish` both took any built transaction for a known splice.

**Fix.** Only a signed one is. The scan takes another for [a splice that the store lacks](store-lacks-a-splice.md), and the peer's lock of one stops the channel.

**Test.** `a_mined_splice_that_an_old_state_has_built_and_not_signed_closes_the_channel`, `a_peer_that_has_locked_a_splice_which_we_never_signed_shows_that_our_state_is_old`.

**Cost.** A store that lacks only our last signature now loses the channel, where it sometimes went on. The cluster is not halted: as with any lost splice, the one channel raises the alert.
