# listed 17: peers can jam a channel, probe it, or replay an old onion

Rank 3. Open, as in every Lightning node.

**Found** by a model that read the manual.

**Cause.** An HTLC pays nothing for the time that it is held, and looks like any other. One peer gets nine tenths of a channel's slots, and node ids are free.
A failure must say that a payment did not pass, which shows the balance. Only recent onions are remembered, but a replay pays for its forward.

**Test.** `a_payment_passes_a_channel_whose_slots_are_held` is expected to fail. Probes and late replays have none.
