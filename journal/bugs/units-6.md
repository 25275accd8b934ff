# units-6: a first source that is behind keeps newer channels out of the graph

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** `pay` found no route while all looked healthy.

**Cause.** The graph's check stayed with the first source until it gave an error.

**Fix.** Each step uses a source that is on our chain and has the node's tip. With none, channels stay unchecked.

**Test.** `a_source_that_is_behind_is_not_offered_for_checking_the_graph` was seen to fail with the fix taken out. The
tester's script is now right.

**Cost.** None.
