# purse 2: dust round three channels fails accepted payments within 4 s

Rank 2. Open.

**Found** by an independent tester, a model, in the fix of [load 1](load-1.md).

**Showed.** Three LND nodes each sent 28 payments of 520 sat to the next, on default settings, with no fault. In one round of five, 8 failed with `exposure`, and the round was over in 4.1 s.
Another script lost 11 in 3.7 s. It is a race. Rounds in both directions between two peers all passed.

**Cause,** by reading. `outgoing.rs` in the router hands back only the first forward of a pass, and `take_back` fails one that comes back twice, however little of its 10 s it has used.
[Plugs 2](plugs-2.md) is of the same family.

**Fix.** None has been tried. This is the third repair to uncover a way for dust to block itself, so the rule for gridlock wants a new design.

**Test.** None yet.
