# route 4: another node's closed channel hides its open one

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** `picket pay` made one attempt, over a closed channel, and said "no route".

**Cause.** `unknown_next_peer` was taken for a failure of the two nodes, and the search did not mind a spent funding.

**Fix.** Four failures that are about one channel shun only that channel, until a fourth channel of the pair has failed so. A channel whose funding is
spent is tried last, since it may have been spliced.

**Test.** `a_closed_channel_of_other_nodes_hides_no_other_of_theirs_until_several_have_failed`.

**Cost.** Up to three more attempts for a payee that is offline.
