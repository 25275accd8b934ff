# coins 5: one damaged `since` blocks `recover close-all`

Rank 2, given a damaged file. Fixed.

**Found** by a model, by reading.

**Showed.** With one entry's first height past the tip, every source counted as behind the chain, and nothing was closed or swept.

**Cause.** The highest `since` was trusted as a lower bound for the tip.

**Fix.** If no source reaches it, the best is used, and such a height is ignored. If that entry's channel is not found, the command names
it and fails after all else is swept. If no channel is found, it fails at once, as before.

**Test.** `a_first_height_past_the_tip_holds_up_no_channel_and_is_named_if_its_own_is_not_found`.

**Cost.** If every height is past the tip, the chain is read from its first block.
