# crash 4: one chain source crashes every active with a false height

Rank 2. Fixed.

**Found** by a tester, a model, on the real programs. One of two sources claimed 4,294,967,295 blocks, and there were over 40 takeovers in 20 s.

**Cause.** The fee market added to the height. It also heard only the sources near the highest claim.

**Fix.** An answer is a fault of its source if it has more blocks than headers, a height that fits no short channel id, or a time that fits no header.
The market goes by the blocks that the node has been given. A bound by the clock was rejected, since a slow clock would hide the true chain.

**Left.** A false but possible number of headers still stops forwarding. The node cannot tell it from the one source that is not eclipsed.

**Test.** `a_source_that_claims_an_impossible_height_is_named_and_left_aside`.

**Cost.** None.

**Expected to fail.** `known_bug_false_headers_at_one_of_three_sources_stop_forwards`.
