# chain 9: a claim paid from small coins passes its limit fivefold

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as an anchor's child that paid 247,090 sat against a limit of 50,000.

**Cause.** The limit capped a rate for one coin and one change output. Coins and outputs were then added at that rate.

**Fix.** The builder adds coins only while they raise the rate that the limit allows, and splits change only with what is left of
it. A claim that cannot reach its bid goes out at the best rate within the limit. The finished fee is checked before it is logged.

**Test.** `a_child_that_is_paid_from_small_coins_is_cut_down_to_its_limit`, seen to fail on 0.5.0. The script is right: 48,036
sat.

**Cost.** With only small coins free, a claim may pay less than the estimate. It then counts as starved, which raises the alert.
