# calls 2: a reader's lists hang the API, and withdrawals are made 90 s late

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 590 abandoned `ListInvoices` calls took every thread and 1.9 GB. Withdrawals that had timed out were made up to 90 s later.

**Cause.** Each call cloned its invoices on a worker, and checked their signatures on a thread outside every lane. A withdrawal then waited
for a thread, and never asked again whether it was wanted.

**Fix.** Lists of invoices and payments take their turn before they read anything, and keep it until the answer is made. The node's own invoices
have their signatures checked no more. Calls that move money read in a lane of their own, and have the deadline of [api 16](api-16.md).

**Test.** `lists_of_invoices_wait_for_their_turn_before_they_cost_the_node_anything`, and
`a_withdrawal_that_the_node_comes_to_after_its_caller_has_hung_up_is_not_made`.

**Cost.** A list's turn now includes its wait for a commit, so at most two lists are answered for each.
