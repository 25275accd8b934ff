# chase 4: a slow block makes a withdrawal late

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** With three slow sources, a withdrawal left 8 s after its caller had given up, and the repeat paid twice.

**Cause.** The command waited in the chain thread's queue, which nothing bounds.

**Fix.** `Handle::provided` gives a command a condition, which the chain thread tests as it comes to it. The node passes the consent of
[api 16](api-16.md) for withdrawals, bumps and fundings by PSBT.

**Test.** `a_withdrawal_is_judged_by_the_service_itself_and_not_made_unless_it_is_wanted`, and
`a_withdrawal_that_the_node_comes_to_after_its_deadline_says_that_it_did_nothing`.

**Cost.** A withdrawal that the chain thread keeps waiting for over 10 s is answered `UNAVAILABLE`, as not started.
