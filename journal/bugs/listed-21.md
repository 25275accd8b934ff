# listed 21: writing off a lost manifest gave up sound runs

Rank 1. Partly fixed.

**Found** by a model's review of 0.7.0's design.

**Fix.** A host writes the manifest again, from the listing in its memory or by tiling its runs. It keeps the result only if that has the log's root.

**Left.** After all hosts have restarted, the tiling fails if a run is archived or lost, an era's penalty data was rewritten, or history was written off. The manifest alone
has those facts. A manifest with another root was not tried: nothing would show that its runs are this history's.

**Tests.** `a_manifest_that_is_lost_alone_is_made_again_and_not_written_off`. `a_lost_manifests_payments_are_still_found_in_its_runs`, which also loses a run, is expected to fail.
