# listed 18: an unseen pin, paid cycling or an eclipse takes HTLCs or a channel

Rank 1. Open, as in every Lightning node.

**Found** by a model that read the manual.

**Cause.** A claim must reach a miner by its deadline, and the node's only ways there are its chain sources. Whoever controls all of those, or outbids the claim in the
miners' mempools before each block, needs no mistake of ours. [Attacks](../../docs/internals/attacks.md#what-stays-open) has the bounds.

**Test.** `an_htlc_is_taken_back_although_no_source_passes_anything_on` is expected to fail.
