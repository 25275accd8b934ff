# parts 1: a part on a channel in doubt counts towards an invoice

Rank 1. Fixed, with [edge 4](edge-4.md).

**Found** by an independent tester, a model.

**Showed.** After a full restart, an invoice of 3,000,000 sat was `paid` for 30,000. The other part was on a channel
whose peer stayed away, and which the node would not close.

**Cause.** A successor routed every accepted HTLC again, without a look at doubt.

**Fix.** An HTLC on a channel in doubt stays among those that wait to be routed, where it takes none of the wallet's
cover. It is judged afresh when the doubt is lifted or the channel closes. A part that a logged receipt counts is not
routed again, so it still gets its preimage.

**Test.** `a_part_on_a_channel_in_doubt_counts_only_once_its_peer_agrees`, in `crates/router`. It failed without the
fix. The script is right.

**Cost.** After all three instances were down, a payment in parts completes only when every part's peer is back.
