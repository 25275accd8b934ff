# assayer 3: a newcomer on the old release is still taken

Rank 3. Fixed. It is what the first fix of [curator 4](curator-4.md) left.

**Found** by an independent tester, a model.

**Showed** if the upgrade was finished while `picket members replace` waited, and if the command was run again for a host that was rebuilt at its own address.

**Cause.** The members were asked once, before the wait. The newcomer then counted as one of them.

**Fix.** They are asked at each look, without that seat, and once more after the wait for the links.

**Test.** `a_newcomer_at_the_old_address_is_awaited_if_the_others_are_upgraded_meanwhile`, which fails with either gap. No test covers the look after the links. The tester's two scripts show it on a cluster.

**Cost.** None.
