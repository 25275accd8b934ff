# edge 1: a peer pads a commitment, and an HTLC is given up

Rank 1. Open.

**Found** by a model's review of 0.5.0.

**Showed.** With 450 small HTLCs at 50 sat/vB the commitment costs about 1,000,000 sat, and one HTLC of that size is not taken back.

**Cause.** The peer may fill the slots after we have forwarded, and a commitment confirms whole or not at all. The node then loses the
fee or the HTLC, whichever it chooses.

**Picket's own parts.** A child that could not pay the estimate stayed at its first bid; it now goes to its limit ([coins 6](coins-6.md)).
Paying past three quarters of the stake saves at most the cost of the sweep that must follow. Fewer slots lower the bound and do not end
it: 30 each way still add 258,000 sat at 100 sat/vB. A lower cap was weighed and not tried. It cannot reach open channels, and it would
queue payments on every busy new one.

**Test.** `an_htlc_on_a_padded_commitment_is_taken_back` is expected to fail. Without padding, the same HTLC is taken back at 400 sat/vB.
