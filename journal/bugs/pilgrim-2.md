# pilgrim 2: after `members add-arbiters`, two cut-off standbys took the routed address

Rank 2. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** Both standbys were cut off from a sound active and the arbiters. One moved the address to itself, and nothing was forwarded for the 99 s of the cut.

**Cause.** Placement counted the arbiters in `picket.toml`, which a change of members never edits. With none, two hosts are a majority.

**Fix.** It asks the roster. No other service read that list.

**Test.** `with_arbiters_only_a_probe_shows_that_the_holder_has_stopped_renewing`, whose arbiters are now only in the roster.
