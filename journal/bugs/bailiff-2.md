# bailiff 2 and 3: the books of a cheat during a move

Both rank 3. Fixed, and never released. They came with the fix of [listed 29](listed-29.md).

**Found** by a tester, a model, with LND.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| A reorganisation undid the cheat, and after `commit` the channel counted twice | Its opening line stayed, and an open channel has nothing that takes it back | It goes with the cheat's block | `a_cheat_that_a_reorganisation_undoes_leaves_the_books` |
| An `undo` before the penalty confirmed booked the whole channel as dust | It was written off like any channel that is dropped | The penalty and the opening line are taken back | `a_move_that_is_undone_before_its_penalty_confirms_books_no_loss` |

Both tests were seen to fail.

**Cost.** None. A penalty that confirms after the `undo` is still booked as a deposit.
