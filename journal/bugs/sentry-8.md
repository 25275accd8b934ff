# The spending limit renewed while bitcoind caught up

Rank 3. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** Under a limit of 100,000 sat, three withdrawals passed during 450 blocks of catching up, and cost 253,800.

**Cause.** A charge is dated by the node's tip, which was old.

**Fix.** Under a policy the wallet pays nothing until a source is level with the node. Dating by headers was rejected, since one false header would empty the tally.

**Test.** `nothing_is_charged_to_a_policy_while_the_sources_catch_up` in `crates/chain/tests/chain/outages.rs`.

**Cost.** Withdrawals, openings, splices and raises by hand wait for that.
