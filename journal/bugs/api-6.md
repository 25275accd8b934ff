# api 6 = record 2: `pay` and `rebalance` give up at a takeover, with a false reason

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 16 of 16 commands said at once that the channels could not send so much.

**Cause.** The successor searched before its peers were back.

**Fix.** For 90 s after a takeover a search waits, within its timeout, for absent channels that would make the difference. For 15
s it also waits for the graph to sync.

**Test.** `after_a_takeover_a_search_waits_for_the_peer_that_it_needs` failed with the fix taken out. Both scripts are right.

**Cost.** Just after a takeover or a start, a payment with no route takes longer to fail.

**Wrong guess.** Waiting only when the graph had a route left every rebalance failing: the successor's copy of the graph appears
to have lacked the newest channel.
