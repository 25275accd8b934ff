# chain 3: each tiny rise of the estimate adds a whole sat/vB

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a sweep of 20,000 sat that paid 37,112 after 130 replacements.

**Cause.** A replacement must add 1 sat/vB, but the attempt recorded the rate that was asked for. So each rise looked unmet, and
no fee was compared with the limit.

**Fix.** An attempt records the rate that it really pays, and stands while that meets the bid. Bids rise from that rate. For the
limit, see [chain 9](chain-9.md).

**Test.** `a_creeping_estimate_costs_what_one_rise_would`, seen to fail on 0.5.0. Both scripts are right: the sweep pays 1,231 and
1,370 sat.

**Cost.** None. The stored field is the same.
