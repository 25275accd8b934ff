# mover 5: after a failed `commit`, the node went live on a refuted state

Rank 2. Fixed.

**Found** by a tester, a model, on 0.7.0. A `commit` could not reach the exporter. A peer then refuted the state, `undo` was refused, and the next `commit` made LND's mark final.

**Cause.** `Committing` was logged before the exporter ran, and that phase took no refutation.

**Fix.** `commit` first gets a receipt. A refutation while committing is logged without a change of phase. The node then stops listening and gives no further permit.
`undo` removes the mark first, and voids the attempt on the receipt for that. A mark that is final goes live all the same, as in [mover 4](mover-4.md).

**Not taken.** Going to `Refuted`, or voiding first, lets a permit that is under way make the mark final with neither program able to act. The model shows both that and a refused final mark.

**Tests.** The world `Refutations` of `moving_model.rs`, and `a_refutation_while_committing_gives_no_more_permits_and_leaves_the_rest_to_the_mark`.

**Cost.** One more run of the exporter in `commit`.
