# peers 4: a clock that is ahead for 5 s stops all later channel updates from reaching the network

Rank 2. Partly fixed: a clock that is ahead at a takeover and not outvoted is believed.

**Found** by an independent tester, a model.

**Showed** as a fee of 200 ppm in LND's graph while the node charged 900, after the active's clock had been a year ahead.

**Cause.** The jump made every update look old, so all were renewed and logged with the future time. Each later one was `last + 1`.

**Fix.** Gossip's clock (`crates/gossip/src/clock.rs`) passes over a jump of more than an hour until it has lasted ten minutes. A timestamp
over two weeks ahead is replaced by the present, which also mends what 0.5.0 logged. That is not done if the clock says 2025 or earlier, or
the peer's own update is later, since the clock may then be behind.

**Test.** `an_update_bears_the_present_time_after_the_wall_clock_was_briefly_ahead` and
`a_timestamp_that_nobody_can_have_taken_is_given_up`, seen to fail. The script is right.

**Cost.** A true correction of the clock reaches gossip ten minutes late.

**What stays.** A clock that is 1 to 14 days ahead at a takeover, or for over ten minutes, leaves timestamps that LND takes and LDK does
not. Going back would lose LND instead, so they are kept until time catches up.
Since [books 14](books-14.md) shards run by the middle of the three hosts' clocks, so by reading this needs two wrong clocks, or a host that has not heard from both
others. The test that says `known bug peers 4` is expected to fail.
