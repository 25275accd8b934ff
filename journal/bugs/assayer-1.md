# assayer 1: plain files were awaited as volumes

Rank 3. Fixed. The first fix of [curator 2](curator-2.md) caused it, and no release had it.

**Found** by an independent tester, a model.

**Showed** on an overlay of two file systems, where a file's device differs from its folder's. After a wipe the node waited for ever for `node/cluster` to be mounted.

**Fix.** Only three named folders within a service's can be volumes.

**Test.** `a_volume_of_the_historys_own_is_awaited_whatever_lies_beneath_it` has another entry on the other device, which is not awaited.

**Cost.** None.
