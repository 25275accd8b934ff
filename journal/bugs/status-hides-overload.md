# In overload, `picket status` names every limit but the load

Rank 3. Fixed before any release had it.

**Found** by an independent tester, a model, with 4,000 channels and 2,800 payments a second on two cores.

**Showed.** The load had refused 18,688 forwards. Status named three other limits, the last with 179, and advised a deposit and a riskier setting.

**Cause.** It ranks limits by their fees, and an offer that is shed keeps no onion to give its fee.

**Fix.** It also names the limit that refused the most.

**Test.** `status_names_the_limit_that_refused_the_most_though_its_fees_are_unknown`, seen to fail.
