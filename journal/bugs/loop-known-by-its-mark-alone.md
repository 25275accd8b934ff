# A payment counted as a rebalance on eight bytes alone

Fixed before any release. **Found** by reading, by a tester, which was a model. It was not carried out.

The [spending policy](../spending-policy.md) counts only the fee of an attempt whose onion has come back, and knew that by 8 bytes of the last hop's secret.
A thief who is the payee learns those of each attempt, and can fail it for nothing. He can also compute those of his own onions to us in advance. With 2^40 of these
and 2^24 attempts, half a day's worth, two agree. One satoshi to an invoice with that hash would then have taken the whole attempt out of the count.

**Fix.** The attempt must also be to this node, and its whole amount must come back.
