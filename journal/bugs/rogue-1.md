# One splice joined two channels in one output, and the peer stole a forward

Rank 1. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** A peer spliced two channels in one transaction, and gave our key of each as its own in the other. The node was then at both ends of one output, and lost 5,000,000 sat.

**Cause.** Only the channel's own key was refused in a splice, and only the keys of pending proposals in an opening.

**Fix.** The directory has our key of every channel. It is refused as the peer's by [the judge](../judging-splices.md), at an offer, and again when an opening is funded. Another of our fundings is refused as an input, as for [graft-2](graft-2.md).
Mirrored base points are still taken: without a shared output, no signature of one channel fits the other.

**Test.** `our_key_in_one_channel_is_not_taken_as_the_peers_in_another`.

**Cost.** About 40 bytes of memory for each channel.
