# The node signed splices that could not relay

Rank 3. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** It signed a relative lock of 65,535 blocks, a witness of 60,000 bytes, two data outputs, and one with a value.

**Cause.** None of them was looked for.

**Fix.** Each is refused, as is a coin of a later segwit version. Witnesses must be standard, and leave the transaction half of its rate. When we sign first, we see them too late; [the bound](pinned-splice.md) then applies.

**Test.** New cases in `a_bad_input_is_aborted`, `a_bad_output_is_aborted` and `bad_signatures_on_the_transaction_never_get_ours`; `a_second_output_with_data_is_aborted`.

**Cost.** None.
