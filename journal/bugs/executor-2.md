# executor 2: a penalty was booked twice after `import undo` and a reorganisation

Rank 3. Fixed, and never released. It is what the fix of [bailiff 2](bailiff-2.md) left.

**Found** by a tester, a model, with LND.

**Showed** in 2 of 2 runs. A cheat during a move was punished, the move was undone, and a reorganisation of one block moved the penalty. It was booked again as a deposit, and `picket balance` failed for good, with books that were 4,995,670 sat too high.

**Cause.** A sweep's line only moves money from a close to the wallet, so its reversal changes no total. That is right while the close is followed, and `undo` forgets it at once.

**Fix.** If a sweep leaves the chain and spends no output of a close that is followed, its value leaves the books too. The line is an `opening-balance`, as for all else that `undo` gives back. Nothing new is stored.

Following the close until it is final was rejected. The channel is LND's again, and may move in anew.

**Test.** `the_books_follow_a_penalty_that_a_reorganisation_moves_after_an_undo`, seen to fail.

**Cost.** The `penalty` line stays, and the `opening-balance` line cancels it along with the rest. If the sweep confirms again it is a `deposit`.
