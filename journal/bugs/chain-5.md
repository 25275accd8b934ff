# chain-5: one source on another chain stops the node beside a good one

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A second source, or only a standby's, on a longer chain rewound the node and stopped forwards.

**Cause.** Sources were compared by height alone.

**Fix.** A source gives no reading unless it has the node's oldest remembered block (`source/landmark.rs`). It is asked
again at each poll, as it may be syncing. A standby's probe makes the same test. So the headers of such a source no
longer stop forwards either. Those of a source on our chain still do, because they show that the node is behind.

**Test.** `a_source_on_a_longer_chain_does_not_displace_a_good_one` was seen to fail with the fix taken out. Both of the
tester's scripts are now right.

**Cost.** One `getblockhash` for each new tip. A standby now makes that call too. A source that is over 288 blocks
behind gets no broadcasts until it has caught up.
