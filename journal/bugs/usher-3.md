# usher 3: a late block made a splicing Core Lightning close by force

Rank 2. Narrowed, and still open. The fix of [herald-1](herald-1.md) caused it, and 0.9.0 does not have it.

**Found** by a tester, a model, that was trying the fix of [joiner-1](joiner-1.md).

**Showed.** Core Lightning spliced in a coin that had just confirmed. Our bitcoind got that block 10 s late. The node aborted after 4 s, and the peer closed by force.

**Fix.** The node waits 30 s for the coin. A late block and an unconfirmed coin look the same to it.

**Test.** None but the tester's run with that peer, since a test would time the wait.

**Left.** A block that is later still. Looking at each coin as the peer adds it would let the refusal come while that peer still takes one, and was not tried.

**Cost.** A splice with an unconfirmed coin pauses its channel for 30 s before it is refused.
