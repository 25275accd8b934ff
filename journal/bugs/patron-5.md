# patron 5: Core Lightning could not be paid over a channel whose funding had moved

Rank 3. Fixed, and in no release.

**Found** by an independent tester, a model, in the fix of [listed 20](listed-20.md). Forwards failed with `unknown_next_peer`, while the channel was active.

**Cause.** The node keeps the old short id, and Core Lightning puts the new one into its invoices.

**Fix.** The chain service reports the new place, and forwards may name either. That is not logged. A doubt treats the new one as an unknown id, and so waits for every channel.

**Test.** `a_channel_whose_funding_has_moved_forwards_under_its_new_place_too`.
